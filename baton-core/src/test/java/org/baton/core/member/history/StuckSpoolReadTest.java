package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.NodeSpool;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.state.Generation;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.junit.jupiter.api.Test;

/** No background task returns, as on a hung device. The reader has no source either. */
class StuckSpoolReadTest {
  private static final Peer SELF = new Peer(1, "self", "host", "host:1");
  private static final MemberConfig CONFIG =
      MemberConfig.builder("test", "localhost:0").memoryOnly().disableSecurity().build();

  private long nowNanos;

  @Test
  void readerAsksItsSourcesAfterTwoChecksAndReturnsToTheSpoolLater() throws IOException {
    var local = new LocalMember(SELF, CONFIG, false, createPlatform(), new Counters());
    NodeSpool spool = InProcessNode.attachPrivately(SELF.id()).getSpool();
    spool.tryAddBatch(5, 9, 100, List.of(ByteBuffer.allocate(1)));
    var spoolReader = new SpoolReader(local, () -> spool);
    var reader =
        new HistoryReader(local, createClient(), new EntryWorker(local.platform(), Runnable::run));
    reader.setSpools(spoolReader, createClient());
    List<HistoryFailure> failures = new ArrayList<>();
    reader.fetchEntries(
        new Generation(1, 1), new HistoryStart(5, 0), 9, _ -> fail("fetched"), failures::add);

    reader.abandonStuckSpoolRead();
    assertThat(reader.isReadingSpool()).isTrue();
    assertThat(failures).isEmpty();
    reader.abandonStuckSpoolRead();

    assertThat(failures).containsExactly(HistoryFailure.UNAVAILABLE);
    assertThat(spoolReader.findBatch(5)).isNull();
    nowNanos += SECONDS.toNanos(10);
    assertThat(spoolReader.findBatch(5)).isNotNull();
  }

  private static HistoryClient createClient() {
    return new HistoryClient(null, null, FileTransfer.Priority.FOREGROUND);
  }

  private Platform createPlatform() {
    ClassLoader loader = Platform.class.getClassLoader();
    Object network =
        Proxy.newProxyInstance(
            loader, new Class<?>[] {Network.class}, (_, _, _) -> UnpooledByteBufAllocator.DEFAULT);
    Executor stuckExecutor = _ -> {};
    return (Platform)
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {Platform.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getNetwork" -> network;
                  case "getRandom" -> new SplittableRandom(1);
                  case "getBackgroundExecutor" -> stuckExecutor;
                  default -> nowNanos;
                });
  }
}
