package org.baton.scenario.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.baton.scenario.TestScenarios.parseScenario;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.format.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadGeneratorTest {
  private static final int COUNT = 20_000;

  @TempDir Path directory;

  private static Workload createWorkload(String fields) {
    return new Workload(parseScenario(fields), Optional.empty());
  }

  private Workload createFileWorkload(String content) throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, "payloads", ""), content);
    return new Workload(parseScenario("'size': {'distribution': 'corpus'}"), Optional.of(file));
  }

  /** Returns what follows the send time in each payload. */
  private static List<String> generateContents(Workload workload, int count) throws IOException {
    PayloadGenerator generator = workload.createPayloads(0, 0, 0);
    List<String> contents = new ArrayList<>();
    for (long time = 0; time < count; time++) {
      ByteBuffer payload = generator.generatePayload(workload.getSegment(0).size(), time);
      assertThat(HistoryRecorder.getScheduledTime(payload, -1)).isEqualTo(time);
      contents.add(US_ASCII.decode(payload.position(8)).toString());
    }
    return contents;
  }

  private static IntSummaryStatistics summarizeSizes(List<String> contents) {
    return contents.stream().mapToInt(content -> content.length() + 8).summaryStatistics();
  }

  @Test
  void fixPayloadsHaveTheDocumentedSizesAndCompressionRatio() throws IOException {
    Workload workload = createWorkload("'payload': 'fix'");
    List<String> contents = generateContents(workload, COUNT);
    IntSummaryStatistics sizes = summarizeSizes(contents);
    assertThat(sizes.getMin()).isGreaterThanOrEqualTo(200);
    assertThat(sizes.getMax()).isBetween(1700, 2000);
    assertThat(sizes.getAverage()).isCloseTo(400, withinPercentage(3));
    assertThat(workload.measureCompressionRatio()).isCloseTo(2.4, withinPercentage(4));
    assertThat(new HashSet<>(contents)).hasSize(COUNT);
  }

  @Test
  void fixMessagesHaveValidLengthsAndChecksums() throws IOException {
    for (String message : generateContents(createWorkload("'payload': 'fix'"), 500)) {
      int trailer = message.length() - 7;
      int checksum = message.substring(0, trailer).chars().sum() % 256;
      assertThat(message)
          .startsWith("8=FIX.4.4\u00019=%04d\u000135=".formatted(trailer - 17))
          .endsWith("\u000110=%03d\u0001".formatted(checksum));
    }
  }

  @Test
  void randomPayloadsAreIncompressible() throws IOException {
    assertThat(createWorkload("'payload': 'random'").measureCompressionRatio()).isLessThan(1.01);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'fixed', 'bytes': 3000                                | 3000 | 3000 | 3000
          'uniform', 'min_bytes': 8, 'max_bytes': 92            | 8    | 92   | 50
          'log_uniform', 'min_bytes': 200, 'max_bytes': 2000    | 200  | 2000 | 782
          'mixture', 'components': [\
            {'weight': 3, 'distribution': 'fixed', 'bytes': 100},\
            {'weight': 1, 'distribution': 'fixed', 'bytes': 500}] | 100  | 500  | 200
          """)
  void sizesFollowTheirDistribution(String distribution, int min, int max, double mean)
      throws IOException {
    Workload workload =
        createWorkload("'payload': 'fix', 'size': {'distribution': " + distribution + "}");
    IntSummaryStatistics sizes = summarizeSizes(generateContents(workload, COUNT));
    assertThat(sizes.getMin()).isEqualTo(min);
    assertThat(sizes.getMax()).isEqualTo(max);
    assertThat(sizes.getAverage()).isCloseTo(mean, withinPercentage(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"fix", "random"})
  void generationDoesNotAllocate(String payload) throws IOException {
    Workload workload = createWorkload("'payload': '" + payload + "'");
    PayloadGenerator generator = workload.createPayloads(0, 0, 0);
    Scenario.Size size = workload.getSegment(0).size();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    generator.generatePayload(size, 0);
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 5 * COUNT; i++) {
      generator.generatePayload(size, i);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - bytesBefore).isLessThan(5 * COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"one\ntwo\nthree\n", "\uFEFFone\r\n\r\ntwo\r\n \t\r\nthree"})
  void payloadFileIsSentLineByLine(String content) throws IOException {
    Workload workload = createFileWorkload(content);
    workload.validate();
    assertThat(generateContents(workload, 9))
        .containsOnly("one", "two", "three")
        .containsSequence("one", "two", "three", "one");
  }

  @Test
  void unusablePayloadsAreRefused() throws IOException {
    for (String content : List.of("", "\uFEFF", "\r\n \n")) {
      assertThatThrownBy(createFileWorkload(content)::validate).hasMessageContaining("no message");
    }
    assertThatThrownBy(createFileWorkload("a\n" + "b".repeat(1 << 20))::validate)
        .hasMessageContaining("the line at offset 2 has 1048576 bytes");
    assertThatThrownBy(createWorkload("'size': {'distribution': 'corpus'}")::validate)
        .hasMessageContaining("requires the payload fix or --payload-file");
  }
}
