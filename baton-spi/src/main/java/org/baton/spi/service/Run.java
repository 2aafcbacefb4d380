package org.baton.spi.service;

/** Consecutive messages of one sender. Only the stack creates runs; their bytes are opaque. */
public interface Run {
  int getMessageCount();

  int getByteCount();
}
