package org.baton.core.storage.record;

import java.io.IOException;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.RecordFiles;

/** An operator's permission for one start to found a group. The file's existence is its content. */
public final class FoundingAuthorization {
  private static final String FILE_NAME = "founding-authorization";

  private FoundingAuthorization() {}

  /** Throws if {@code disk} belongs to a group, so that no program can call this at every start. */
  public static void write(Disk disk) throws IOException {
    if (MemberRecord.read(disk).isPresent()) {
      throw new IOException(
          "it holds the history of a group; start its member without this step, or use an empty directory for a new group");
    }
    RecordFiles.write(disk, FILE_NAME, new byte[0]);
  }

  /** Returns whether {@code disk} had an authorization, once its deletion is durable. */
  public static boolean consume(Disk disk) throws IOException {
    boolean exists = disk.listFiles().contains(FILE_NAME);
    if (exists) {
      RecordFiles.delete(disk, FILE_NAME);
    }
    return exists;
  }
}
