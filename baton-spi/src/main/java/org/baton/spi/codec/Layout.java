package org.baton.spi.codec;

/** How the values of one type are written and read. */
abstract class Layout {
  abstract void write(WireWriter out, Object value);

  abstract Object read(WireReader in);
}
