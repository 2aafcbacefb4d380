package org.baton.monitor;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.junit.jupiter.api.Test;

/** Provides a live group to {@code src/test/js/page.test.js}, which drives a browser. */
class PageTest extends MonitorTestBase {
  @Test
  void showsAGroupThatSwapsUnderTraffic() throws Exception {
    assumeTrue(Files.exists(Path.of("node_modules")), "run 'npm ci' first, as bin/verify does");
    for (String name : List.of("a", "b", MARKUP_NAME)) {
      addMember(name, _ -> {});
    }
    Member member = members.getFirst();
    monitor.attach(member);
    Process browserTest = startProcess("node", "src/test/js/page.test.js", getUrl("/"));
    Future<?> swaps = CompletableFuture.runAsync(() -> swapWhileAlive(browserTest, member));
    try {
      assertSuccess(browserTest);
    } finally {
      browserTest.destroy();
    }
    swaps.get();
  }

  private void swapWhileAlive(Process browserTest, Member member) {
    while (browserTest.isAlive()) {
      member.multicast(new byte[1]).join();
      var request = SwapRequest.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "phi-accrual"));
      member.swap(Credentials.inDirectory(directory, "operator").sign("orders", request)).join();
    }
  }
}
