package org.baton.core.membership;

import java.util.List;
import java.util.Optional;
import org.baton.core.archive.DiskStatus;
import org.baton.core.replacement.ModuleFault;
import org.baton.spi.service.Round;

/**
 * What each member tells the coordinators several times a second.
 *
 * @param entryEpoch the epoch that admitted the member; it holds no slot of an earlier one
 * @param snapshotDelayNanos the part of the application's lag that its snapshots explain
 * @param sendWaitNanos how long the member has had pending sends without an acceptance
 * @param writtenPosition the last block of the member's own lane
 * @param ready the member has its application state and its modules
 * @param overloaded the member's application keeps falling behind
 * @param multicastFailing the member's blocks or runs have lately moved by repair alone
 * @param suspectIds members that its failure detector suspects
 * @param downIds members whose address has refused it a connection
 * @param silentIds from a coordinator that has observed long enough: the members that are silent to
 *     it, or cannot receive
 */
record Status(
    long entryEpoch,
    long epoch,
    Round promisedRound,
    long executedSlot,
    long consumedSlot,
    long consumedIndex,
    long snapshotDelayNanos,
    long sendWaitNanos,
    long writtenPosition,
    long retainedBytes,
    boolean ready,
    boolean leaving,
    boolean stalled,
    boolean overloaded,
    boolean multicastFailing,
    List<ModuleFault> moduleFaults,
    List<Long> suspectIds,
    List<Long> downIds,
    Optional<List<Long>> silentIds,
    DiskStatus disk) {}
