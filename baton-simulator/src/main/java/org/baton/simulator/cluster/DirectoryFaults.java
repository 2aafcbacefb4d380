package org.baton.simulator.cluster;

import org.baton.simulator.disk.SimulatedDisk;

/** Damages the data directory at a member's node, whether or not the member is running. */
public final class DirectoryFaults {
  private final Cluster cluster;

  DirectoryFaults(Cluster cluster) {
    this.cluster = cluster;
  }

  public SimulatedDisk getFiles(SimulatedMember member) {
    return cluster.findDisk(member.getIndex()).orElseThrow().getFiles();
  }

  /** Returns a backup for {@link #restoreDirectory}. */
  public SimulatedDisk copyDirectory(SimulatedMember member) {
    return getFiles(member).copy();
  }

  public void restoreDirectory(SimulatedMember member, SimulatedDisk backup) {
    cluster.getFaults().count("restored_directory", member + " to " + backup.listFiles());
    getFiles(member).restore(backup);
  }

  /** Starts a member at a new address, with a copy of the directory of {@code original}. */
  public SimulatedMember joinWithClone(SimulatedMember original) {
    cluster.getFaults().count("cloned_directory", original);
    cluster
        .findDisk(cluster.getMembers().size())
        .orElseThrow()
        .replaceFiles(copyDirectory(original));
    return cluster.getFaults().join();
  }

  /** Starts a member at a new address, with the name and the directory of {@code stopped}. */
  public SimulatedMember moveMember(SimulatedMember stopped) {
    cluster.inheritName(stopped);
    return joinWithClone(stopped);
  }

  /** Gives each directory of two stopped members the address and the name of the other. */
  public void swapAddresses(SimulatedMember first, SimulatedMember second) {
    cluster.getFaults().count("swapped_addresses", first + " and " + second);
    SimulatedDisk firstFiles = copyDirectory(first);
    getFiles(first).restore(copyDirectory(second));
    getFiles(second).restore(firstFiles);
  }

  /** Copies the files of {@code source} whose names the member's directory does not have. */
  public void addMissingFiles(SimulatedMember member, SimulatedDisk source) {
    cluster.getFaults().count("foreign_files", member + " from " + source.listFiles());
    SimulatedDisk files = getFiles(member);
    source.listFiles().stream()
        .filter(name -> !files.listFiles().contains(name))
        .forEach(name -> files.setContent(name, source.getContent(name)));
  }

  public void emptyDirectory(SimulatedMember member) {
    cluster.getFaults().count("empty_directory", member);
    getFiles(member).restore(new SimulatedDisk());
  }

  public void deleteFile(SimulatedMember member, String name) {
    cluster.getFaults().count("deleted_file", member + " " + name);
    getFiles(member).removeFile(name);
  }

  public void truncateFile(SimulatedMember member, String name, int size) {
    cluster.getFaults().count("truncated_file", "%s %s to %d bytes".formatted(member, name, size));
    getFiles(member).truncateFile(name, size);
  }

  public void flipBit(SimulatedMember member, String name, int offset) {
    cluster.getFaults().count("corrupt_file", "%s %s at offset %d".formatted(member, name, offset));
    getFiles(member).flipBit(name, offset);
  }

  /** Limits the size of all files together, for the rest of the run. */
  public void limitCapacity(SimulatedMember member, long capacityBytes) {
    cluster.getFaults().count("small_disk", "%s of %d bytes".formatted(member, capacityBytes));
    getFiles(member).setCapacityBytes(capacityBytes);
  }
}
