package org.baton.api;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;

/** The bytes of a module jar, identified by their hash. */
public final class Artifact {
  /** The largest jar that a group distributes. */
  public static final int MAX_BYTES = 64 << 20;

  private final byte[] bytes;
  private final String hash;

  public Artifact(byte[] bytes) {
    this(ByteBuffer.wrap(Arrays.copyOf(bytes, checkSize(bytes.length))));
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
  private Artifact(ByteBuffer ownedBytes) {
    bytes = ownedBytes.array();
    try {
      hash = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(this.bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK provides SHA-256", e);
    }
  }

  /** Reads {@code byteCount} bytes, without the second copy that the constructor needs. */
  public static Artifact readFrom(InputStream input, int byteCount) throws IOException {
    byte[] bytes = new byte[checkSize(byteCount)];
    new DataInputStream(input).readFully(bytes);
    return new Artifact(ByteBuffer.wrap(bytes));
  }

  private static int checkSize(int byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "the jar has " + byteCount + " bytes; the limit is " + MAX_BYTES);
    }
    return byteCount;
  }

  public byte[] copyBytes() {
    return bytes.clone();
  }

  public int getByteCount() {
    return bytes.length;
  }

  /** Reads the bytes without a copy. */
  public InputStream openStream() {
    return new ByteArrayInputStream(bytes);
  }

  /** Returns the hexadecimal SHA-256 of the bytes. */
  public String getHash() {
    return hash;
  }

  /** Names a module in this jar. */
  public ModuleSpec selectModule(ModuleKind kind, String name) {
    return new ModuleSpec(kind, name, Map.of(), hash);
  }
}
