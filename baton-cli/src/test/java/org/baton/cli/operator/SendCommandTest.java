package org.baton.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.runtime.BatonRuntime;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SendCommandTest implements Application {
  @Test
  void namesTheIncarnationThatSentAfterARejoin() throws Exception {
    MemberConfig config =
        MemberConfig.builder("orders", "127.0.0.1:0").memoryOnly().disableSecurity().build();
    try (Member member = BatonRuntime.foundTemporaryGroup(config, this)) {
      member.whenJoined().join();
      Peer self = member.getSelf();
      var client = new AdminClient(List.of(self.address()), "orders", Optional.empty());
      MemberReport report = client.getStatus();
      var predecessor =
          new Peer(Long.MAX_VALUE - self.id(), self.name(), self.host(), self.address(), 0);
      var command = new SendCommand();
      var output = new StringWriter();
      new CommandLine(command).setOut(new PrintWriter(output)).parseArgs("text");
      command.prepareRequest();

      command.run(
          client,
          new MemberReport(
              predecessor,
              report.version(),
              report.status(),
              report.diagnostics(),
              report.upgrade(),
              report.settings(),
              report.zones()));

      assertThat(output.toString()).contains("accepted: message 1 of " + self);
    }
  }

  @Override
  public void onMessage(Message message) {}

  @Override
  public boolean permitsOperatorSends() {
    return true;
  }
}
