package org.baton.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Members in this JVM, and a monitor on loopback. */
@Timeout(180)
abstract class MonitorTestBase {
  static final String MARKUP_NAME = "<img src=x>\"\\\n";

  @TempDir Path directory;
  @AutoClose Monitor monitor;
  final List<Member> members = new ArrayList<>();

  @BeforeEach
  void startMonitor() throws IOException {
    Baton.createCredentials(directory, "orders");
    monitor = Monitor.start(MonitorConfig.onLoopback(0));
  }

  @AfterEach
  void closeMembers() {
    members.forEach(Member::close);
  }

  Member addMember(String name, Application application) {
    MemberConfig config =
        MemberConfig.builder("orders", "127.0.0.1:0")
            .name(name)
            .dataDirectory(directory.resolve("member" + members.size()))
            .credentials(Credentials.inDirectory(directory, "member"))
            .seeds(members.stream().map(Member::getSelf).map(Peer::address).toList())
            .build();
    Member member =
        members.isEmpty()
            ? BatonRuntime.foundTemporaryGroup(config, application)
            : Baton.join(config, application);
    members.add(member);
    member.whenJoined().join();
    return member;
  }

  String getUrl(String path) {
    return "http://127.0.0.1:" + monitor.getPort() + path;
  }

  static Process startProcess(String program, String... arguments) throws IOException {
    List<String> command = Stream.concat(Stream.of(program), Stream.of(arguments)).toList();
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  static void assertSuccess(Process process) throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("the exit code after: %s", output).isZero();
  }
}
