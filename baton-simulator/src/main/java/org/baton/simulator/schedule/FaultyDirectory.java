package org.baton.simulator.schedule;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.DirectoryFaults;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.SeededRandom;

/** The one data directory that a schedule may damage, any number of times. */
final class FaultyDirectory {
  private enum Damage {
    EMPTY,
    RESTORE,
    TRUNCATE,
    FLIP_BIT,
    DELETE
  }

  private final Cluster cluster;
  private final DirectoryFaults directories;
  private final SeededRandom random;
  private final int nodeIndex;
  private final List<SimulatedDisk> backups = new ArrayList<>();
  private final List<SimulatedDisk> soleVoterBackups = new ArrayList<>();

  FaultyDirectory(Cluster cluster, int nodeIndex) {
    this.cluster = cluster;
    this.directories = cluster.getDirectories();
    this.random = cluster.getWorld().splitRandom();
    this.nodeIndex = nodeIndex;
    takeBackup();
  }

  /** Returns the latest incarnation that has used the directory. */
  SimulatedMember getOwner() {
    return cluster.getMembers().get(nodeIndex);
  }

  void takeBackup() {
    backups.add(directories.copyDirectory(getOwner()));
  }

  /** The owner must not be running. */
  void injectDamage() {
    backUpIfSoleVoter();
    SimulatedMember owner = getOwner();
    switch (random.choose(List.of(Damage.values()))) {
      case EMPTY -> directories.emptyDirectory(owner);
      case RESTORE ->
          directories.restoreDirectory(
              owner, random.nextBoolean(0.5) ? backups.getLast() : random.choose(backups));
      case TRUNCATE -> truncateFiles();
      case FLIP_BIT ->
          chooseFiles().forEach(name -> directories.flipBit(owner, name, drawOffset(name)));
      case DELETE -> chooseFiles().forEach(name -> directories.deleteFile(owner, name));
    }
  }

  /** The owner may be running. */
  void deleteFiles() {
    backUpIfSoleVoter();
    chooseFiles().forEach(name -> directories.deleteFile(getOwner(), name));
  }

  /** The owner may be running. */
  void truncateFiles() {
    chooseFiles().forEach(name -> directories.truncateFile(getOwner(), name, drawOffset(name)));
  }

  /** Truncates the segment to which a running owner appends. */
  void truncateLastSegment() {
    SimulatedDisk files = directories.getFiles(getOwner());
    files.listFiles().stream()
        .filter(name -> name.endsWith(".segment") && files.getSize(name) > 0)
        .max(Comparator.naturalOrder())
        .ifPresent(name -> directories.truncateFile(getOwner(), name, drawOffset(name)));
  }

  /** Returns the directory's states before each damage to a view's only directory, newest first. */
  List<SimulatedDisk> takeSoleVoterBackups() {
    List<SimulatedDisk> taken = List.copyOf(soleVoterBackups.reversed());
    soleVoterBackups.clear();
    return taken;
  }

  private void backUpIfSoleVoter() {
    if (isSoleVoter()) {
      cluster.getTotals().add("faults", "damaged_sole_voter", 1);
      soleVoterBackups.add(directories.copyDirectory(getOwner()));
    }
  }

  private boolean isSoleVoter() {
    return findHighestRecord(cluster).stream()
        .flatMap(record -> listSoleVoters(record).stream())
        .anyMatch(it -> it.address().equals(getOwner().getSelf().address()));
  }

  static Optional<ViewRecord> findHighestRecord(Cluster cluster) {
    return cluster.getMembers().stream()
        .flatMap(member -> readRecord(cluster, member).stream())
        .reduce((first, second) -> second.version().isAfter(first.version()) ? second : first);
  }

  /** Includes a sealed view's only archive, beside which a restart has recorded its witness. */
  static List<Peer> listSoleVoters(ViewRecord record) {
    return record.views().stream()
        .filter(view -> view.voters().size() == 1 || record.findWitness().isPresent())
        .map(view -> view.voters().getFirst())
        .toList();
  }

  private static Optional<ViewRecord> readRecord(Cluster cluster, SimulatedMember member) {
    try {
      return MemberRecord.read(cluster.getDirectories().getFiles(member)).map(MemberRecord::view);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Chooses one file that is not empty, all that have its extension, or all. */
  private List<String> chooseFiles() {

    SimulatedDisk files = directories.getFiles(getOwner());
    List<String> names =
        files.listFiles().stream().filter(name -> files.getSize(name) > 0).toList();
    if (names.isEmpty() || random.nextBoolean(0.15)) {
      return names;
    }
    String chosen = random.choose(names);
    String extension = chosen.substring(chosen.lastIndexOf('.') + 1);
    return random.nextBoolean(0.7)
        ? List.of(chosen)
        : names.stream().filter(name -> name.endsWith(extension)).toList();
  }

  /** Favors the header, and the last entries, whose damage looks like a torn write. */
  private int drawOffset(String name) {
    int size = directories.getFiles(getOwner()).getSize(name);
    int distance = (int) random.nextLogUniform(1, size);
    return random.choose(List.of(distance - 1, size - distance, random.nextInt(0, size - 1)));
  }
}
