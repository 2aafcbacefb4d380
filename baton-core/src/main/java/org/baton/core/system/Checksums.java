package org.baton.core.system;

import java.util.zip.CRC32C;

/** The checksum of the body of a bulk frame. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
