package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;

/** The process's standard output, to which a {@link Console} may also write bytes directly. */
public final class StandardOutput extends PrintWriter {
  public StandardOutput() {
    super(System.out, true, UTF_8);
  }
}
