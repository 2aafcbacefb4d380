package org.baton.spi.service;

/**
 * Names one immutable byte string: a block in the lane of one writer.
 *
 * @param sequence the block's position in the lane, counted from 1
 */
public record BlockId(long writerId, long sequence) {}
