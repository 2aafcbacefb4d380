package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.core.text.PlainText;
import org.baton.monitor.OperatorJson;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The output of a command, as text or JSON. Text is escaped, because members and jars supply it.
 */
final class Console {
  static final String OUTPUT_FAILURE = "cannot write to standard output";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print each result as one line of JSON.")
  private boolean json;

  /** Prints {@code result} with --json, and otherwise {@code lines}. */
  void printResult(Object result, List<String> lines) {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(OperatorJson.MAPPER.writeValueAsString(result));
    } else {
      lines.forEach(line -> output.println(PlainText.escape(line)));
    }
    output.flush();
  }

  /**
   * Prints the result of a command that has no other effect.
   *
   * @throws IOException if output was lost
   */
  void printReport(Object result, List<String> lines) throws IOException {
    printResult(result, lines);
    if (hasOutputFailed()) {
      throw new IOException(OUTPUT_FAILURE);
    }
  }

  boolean isJson() {
    return json;
  }

  /** Prints UTF-8 text that is escaped already, from the start of a heap buffer to its position. */
  void printBytes(ByteBuffer text) {
    PrintWriter output = command.commandLine().getOut();
    if (output instanceof StandardOutput) {
      System.out.write(text.array(), text.arrayOffset(), text.position());
    } else {
      output.write(new String(text.array(), text.arrayOffset(), text.position(), UTF_8));
    }
    output.flush();
  }

  /** Tells whether output was lost, for example to a closed pipe or a full disk. */
  boolean hasOutputFailed() {
    return command.commandLine().getOut().checkError() || System.out.checkError();
  }

  void printProgress(String line) {
    command.commandLine().getErr().println(PlainText.escape(line));
  }

  void printError(String message) {
    printProgress(command.qualifiedName() + ": " + message);
  }

  /** Returns one line for each row, with aligned columns. */
  static List<String> formatTable(List<List<?>> rows) {
    List<List<String>> cells =
        rows.stream().map(row -> row.stream().map(PlainText::escape).toList()).toList();
    String format =
        IntStream.range(0, cells.getFirst().size())
            .map(column -> cells.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .mapToObj(width -> "%-" + (width + 2) + "s")
            .collect(Collectors.joining());
    return cells.stream().map(row -> format.formatted(row.toArray()).stripTrailing()).toList();
  }

  static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  static String formatList(Collection<?> items) {
    return items.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
