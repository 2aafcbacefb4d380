package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.junit.jupiter.api.Test;

final class ArchiveHostsTest {
  @Test
  void warningNamesAHostWithAMajority() {
    assertThat(ArchiveHosts.findWarning(createMembers("a", "b", "a")))
        .get()
        .asString()
        .contains("the host a has 2 of the 3 archives");
    assertThat(ArchiveHosts.findWarning(createMembers("a", "a", "a"))).isPresent();
  }

  @Test
  void spreadArchivesAndAChosenSingleHostHaveNoWarning() {
    assertThat(ArchiveHosts.findWarning(createMembers())).isEmpty();
    assertThat(ArchiveHosts.findWarning(createMembers("a"))).isEmpty();
    assertThat(ArchiveHosts.findWarning(createMembers("a", "a", "b", "b"))).isEmpty();
    assertThat(ArchiveHosts.findWarning(createMembers("localhost", "localhost"))).isEmpty();
  }

  private static List<Peer> createMembers(String... hosts) {
    return IntStream.range(0, hosts.length)
        .mapToObj(index -> new Peer(index + 1, "m" + index, hosts[index], "10.0.0.1:" + index))
        .toList();
  }
}
