package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton send}. */
@Command(
    name = "send",
    description = "Multicast one message as the contacted member, and wait for its result.",
    exitCodeList = {
      "0:The message was accepted.",
      "1:The message was refused. No member delivers it.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The result is unknown. Sending the message again could duplicate it."
    })
public final class SendCommand extends AdminCommand {
  private enum Outcome {
    ACCEPTED,
    REFUSED,
    UNKNOWN
  }

  private record Result(
      Outcome outcome, Peer sender, @Nullable Long sequence, @Nullable String reason) {}

  @Parameters(arity = "0..1", paramLabel = "TEXT", description = "The payload, sent as UTF-8.")
  private @Nullable String text;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Send the exact bytes of FILE, or of standard input if FILE is '-'.")
  private @Nullable Path file;

  private byte[] payload = {};

  @Override
  void prepareRequest() throws IOException {
    if ((text == null) == (file == null)) {
      throw new IllegalArgumentException("exactly one of TEXT and --file is required");
    }
    payload = file == null ? requireNonNull(text).getBytes(UTF_8) : readPayload(file);
    if (payload.length > Member.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "the payload exceeds the limit of " + Member.MAX_MESSAGE_BYTES + " bytes");
    }
  }

  @Override
  int run(AdminClient client, MemberReport report) throws UnavailableException {
    Result result = sendPayload(client, report);
    String line =
        Console.formatEnum(result.outcome())
            + ": "
            + (result.sequence() == null ? "" : "message " + result.sequence() + " of ")
            + result.sender()
            + (result.reason() == null ? "" : ": " + result.reason());
    console.printResult(result, List.of(line));
    return switch (result.outcome()) {
      case ACCEPTED -> ExitCode.OK;
      case REFUSED -> EXIT_FAILED;
      case UNKNOWN -> EXIT_UNKNOWN;
    };
  }

  private Result sendPayload(AdminClient client, MemberReport report) throws UnavailableException {
    Peer sender = report.member();
    try {
      return switch (client.sendMessage(sender, payload)) {
        case SendResult.Accepted(MessageId id) ->
            new Result(Outcome.ACCEPTED, identifySender(sender, id), id.sequence(), null);
        case SendResult.Refused(Refusal reason) ->
            new Result(Outcome.REFUSED, sender, null, describeRefusal(reason, report));
        case SendResult.Unknown(MessageId id) ->
            new Result(
                Outcome.UNKNOWN,
                identifySender(sender, id),
                id.sequence(),
                "the member terminated");
      };
    } catch (AdminClient.RefusedException e) {
      return new Result(Outcome.REFUSED, sender, null, e.getMessage());
    } catch (IOException e) {
      return new Result(Outcome.UNKNOWN, sender, null, e.getMessage());
    }
  }

  private static String describeRefusal(Refusal reason, MemberReport report) {
    return reason == Refusal.NO_MAJORITY && report.status().view().members().size() == 1
        ? "a message needs two disks, and the group has one member; start another one"
        : Console.formatEnum(reason);
  }

  /** The send has its own connection, so {@code contacted} may have rejoined with another id. */
  private static Peer identifySender(Peer contacted, MessageId id) {
    return new Peer(
        id.senderId(),
        contacted.name(),
        contacted.host(),
        contacted.address(),
        contacted.sharedMemoryId());
  }

  private static byte[] readPayload(Path file) throws IOException {
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      return input.readNBytes(Member.MAX_MESSAGE_BYTES + 1);
    }
  }
}
