package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitUntil;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.ResourceLeakDetector;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.Member;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.junit.jupiter.api.Test;

/** {@link LocalGroup} checks for leaked threads after every test. */
class LeakTest extends GroupTestBase {
  @Test
  void terminationLeavesNoDescriptorAndNoReference() throws Exception {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    runAndCloseGroup();
    long descriptorCount = system.getOpenFileDescriptorCount();
    WeakReference<?> application = runAndCloseGroup();

    assertThat(system.getOpenFileDescriptorCount()).isLessThanOrEqualTo(descriptorCount);
    waitUntil(
        () -> {
          System.gc();
          return application.refersTo(null);
        });
  }

  @Test
  void terminationReleasesEveryBuffer() throws Exception {
    List<String> leaks = new CopyOnWriteArrayList<>();
    ResourceLeakDetector.Level previousLevel = ResourceLeakDetector.getLevel();
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.PARANOID);
    ByteBufUtil.setLeakListener((_, records) -> leaks.add(records));
    try {
      runAndCloseGroup();
      // The report of this deliberate leak shows that the detector has run.
      ByteBufAllocator.DEFAULT.buffer().touch("sentinel");
      waitUntil(
          () -> {
            System.gc();
            ByteBufAllocator.DEFAULT.buffer().release();
            return leaks.stream().anyMatch(leak -> leak.contains("sentinel"));
          });
    } finally {
      ByteBufUtil.setLeakListener(null);
      ResourceLeakDetector.setLevel(previousLevel);
    }

    assertThat(leaks).hasSize(1);
  }

  /** Transfers a snapshot that needs a spool file, and closes the group with sends in flight. */
  private WeakReference<?> runAndCloseGroup() throws InterruptedException {
    List<RecordingApplication> members = group.startMembers(2);
    sendMessages(members.getFirst().getMember(), 50_000, 10);
    assertSameDeliveries(members, 50_000);
    Member joiner = group.addMember(new RecordingApplication()).getMember();
    joiner.swap(SwapRequest.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct"))).join();
    sendMessages(joiner, 2000, 10_000);
    group.closeMembers();
    return new WeakReference<>(members.getFirst());
  }
}
