package org.baton.core.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class PlainTextLoggerTest {
  @Test
  void escapesArgumentsAndExceptionMessages() {
    Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
    var recorder = new EventRecordingLogger(new SubstituteLogger("test", events, false), events);
    var error = new IllegalStateException("outer", new IOException("a\rb"));

    new PlainTextLogger(recorder, true).warn("swap {} failed", "Zürich\n\033[2J\u202e $1", error);
    PlainTextLogger.flush();

    SubstituteLoggingEvent event = events.remove();
    assertThat(event.getMessage()).isEqualTo("swap Zürich\\u000a\\u001b[2J\\u202e $1 failed");
    assertThat(event.getThrowable()).hasRootCauseMessage("java.io.IOException: a\\u000db");
    assertThat(event.getThrowable().getStackTrace()).isEqualTo(error.getStackTrace());
  }
}
