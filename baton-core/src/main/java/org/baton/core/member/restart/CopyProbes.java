package org.baton.core.member.restart;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.member.join.SeedAddresses;
import org.baton.core.state.ViewRecord;
import org.baton.spi.service.Channel;

/** The messages with which a running member exposes copied data directories. */
record CopyProbes(Peer self, Channel<RestartMessage> channel, Supplier<RestartStatus> status) {
  /** An old copy from a view of one member would otherwise restart beside this group. */
  void announceGroup(ViewRecord record) {
    List<Peer> destinations =
        record.listAbsentSoleVoterAddresses().stream()
            .filter(it -> !it.equals(self.address()))
            .map(SeedAddresses::createDestination)
            .toList();
    if (!destinations.isEmpty()) {
      channel.send(destinations, new RestartMessage.Announcement(status.get()));
    }
  }

  /** An answer proves that this directory was copied from that of a running member. */
  void inquireFormerIdentities(ViewRecord record, List<Long> formerIds) {
    if (!formerIds.isEmpty()) {
      channel.send(
          record.listVoters().stream().filter(it -> formerIds.contains(it.id())).toList(),
          new RestartMessage.Inquiry(
              status.get(), Optional.of(record.version()), Optional.empty(), Optional.empty()));
    }
  }
}
