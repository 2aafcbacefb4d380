package org.baton.core.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

class LogQueueTest {
  @AutoClose("shutdownNow")
  private final ScheduledExecutorService writer = Executors.newScheduledThreadPool(1);

  private final LogQueue queue = new LogQueue(writer);
  private final Queue<SubstituteLoggingEvent> events = new ConcurrentLinkedQueue<>();
  private final Logger backend =
      new EventRecordingLogger(new SubstituteLogger("test", events, false), events);

  @Test
  void countsRepeatsOfEachPatternSeparately() throws Exception {
    for (int port = 1; port <= 1000; port++) {
      queue.addOrCountLine(createLine("refused port " + port), "refused port {}");
    }
    queue.addOrCountLine(createLine("disk failed"), "disk failed");
    queue.flush();

    assertThat(awaitLines())
        .hasSize(LogQueue.MAX_REPEATS_PER_WINDOW + 2)
        .endsWith(
            "refused port 20",
            "disk failed",
            "980 similar lines were omitted; the last: refused port 1000");
  }

  @Test
  void countsTheLinesThatDoNotFitWhileTheWriterIsBlocked() throws Exception {
    var release = new CompletableFuture<Void>();
    writer.execute(release::join);
    for (int index = 0; index < LogQueue.CAPACITY + 7; index++) {
      queue.addLine(createLine("line " + index));
    }
    release.complete(null);

    assertThat(awaitLines())
        .hasSize(LogQueue.CAPACITY + 1)
        .endsWith("7 log lines were dropped, because the log was too slow");
  }

  private LogQueue.Line createLine(String text) {
    return new LogQueue.Line(backend, Level.WARN, text, null);
  }

  private List<String> awaitLines() throws Exception {
    writer.submit(() -> {}).get();
    return events.stream()
        .map(it -> MessageFormatter.basicArrayFormat(it.getMessage(), it.getArgumentArray()))
        .toList();
  }
}
