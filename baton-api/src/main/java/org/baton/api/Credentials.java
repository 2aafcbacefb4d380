package org.baton.api;

import java.nio.file.Path;

/**
 * The PEM files of a member or an operator.
 *
 * @param authorities the certificates of the trusted authorities
 * @param certificateChain the holder's certificate, then any intermediates
 * @param privateKey the holder's unencrypted PKCS #8 key
 */
public record Credentials(Path authorities, Path certificateChain, Path privateKey) {
  /** Names the files {@code ca.pem}, {@code NAME.pem} and {@code NAME.key} in a directory. */
  public static Credentials inDirectory(Path directory, String name) {
    return new Credentials(
        directory.resolve("ca.pem"),
        directory.resolve(name + ".pem"),
        directory.resolve(name + ".key"));
  }

  /** Returns {@code request} with this operator's signature, which covers its jars' hashes. */
  public SwapRequest sign(String group, SwapRequest request) {
    return Baton.loadImplementation().sign(this, group, request);
  }
}
