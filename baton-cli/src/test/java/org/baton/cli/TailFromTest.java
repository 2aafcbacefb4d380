package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.baton.api.MemberConfig;
import org.baton.api.SendResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code baton tail --from}, with nothing but the subscriber's credential. */
class TailFromTest extends AdminTestBase {
  @Override
  MemberConfig.Builder configureStorage(MemberConfig.Builder builder, String name) {
    return builder.dataDirectory(directory.resolve(name));
  }

  @BeforeEach
  void sendMessages() throws Exception {
    Files.delete(credentials.resolve("operator.pem"));
    for (String text : List.of("8=FIX\u00019=5\u007f", "größe\u202e\n", "third")) {
      assertThat(members.getFirst().multicast(text.getBytes(UTF_8)).get())
          .isInstanceOf(SendResult.Accepted.class);
    }
  }

  @Test
  void printsFromAnIndexAndResumesAfterAPosition() {
    String sender = members.getFirst().getSelf().toString();

    CommandResult text = run("tail", "--from=OLDEST", "--count=2").assertExitCode(0);
    JsonNode second = run("tail", "--from=2", "--count=1", "--json").assertExitCode(0).parseJson();
    String position = second.get("position").asString();

    assertThat(text.output().lines())
        .containsExactly(
            "1 " + sender + " 1 8=FIX\\u00019=5\\u007f", "2 " + sender + " 2 größe\\u202e\\u000a");
    assertThat(text.errors()).contains("to continue, use --from " + position);
    assertThat(second.get("index").asLong()).isEqualTo(2);
    assertThat(second.at("/sender/name").asString()).isEqualTo("a");
    assertThat(second.get("timestamp_micros").asLong()).isPositive();
    assertThat(run("tail", "--from", position, "--count=1").assertExitCode(0).output().lines())
        .containsExactly("3 " + sender + " 3 third");
  }

  @Test
  void badInputNamesItsCause() {
    assertBadInput("INDEX_IN_FUTURE: index 9 is in the future", "tail", "--from=9");
    assertBadInput("OTHER_GROUP", "tail", "--from=1:1:1:1");
    assertBadInput("index 0 is below the first index", "tail", "--from=0");
    assertBadInput("'x' is not an index, a position", "tail", "--from=x");
    assertBadInput("is not GROUP_ID:GENERATION", "tail", "--from=1:2");
    assertBadInput("subscriber name 'a b'", "tail", "--from=1", "--name=a b");
    assertThat(run("status", "--identity=subscriber").assertExitCode(3).errors())
        .contains("lacks the operator role");
    CommandResult.execute(
            List.of(
                "credentials",
                "issue",
                credentials.toString(),
                "other",
                "--role=subscriber",
                "--group=other"))
        .assertExitCode(0);
    assertThat(run("tail", "--from=1", "--identity=other").assertExitCode(3).errors())
        .contains("REFUSED", "lacks the subscriber role in group 'orders'");
  }
}
