package org.baton.core.restart;

import java.util.Optional;
import org.baton.core.archive.MemberRecord;
import org.baton.core.state.ViewRecord;

/** The messages with which members find a running group, or agree to restart it. */
sealed interface RestartMessage {
  /** Asks for an answer. A waiting receiver promises {@code ballot} if it can. */
  record Inquiry(Standing standing, Optional<MemberRecord.Ballot> ballot)
      implements RestartMessage {}

  /** {@code record} is present if the inquirer knew only an earlier one. */
  record Answer(Standing standing, Optional<ViewRecord> record) implements RestartMessage {}

  /** A stalled receiver should terminate, so that its data directory can take part in a restart. */
  record Stop() implements RestartMessage {}
}
