package org.baton.core.service;

/**
 * What a node retains for the nodes that lag.
 *
 * @param stableSlot it retains the slots after this one, and their blocks
 * @param usage see {@link org.baton.core.service.Footprint#computeUsage}
 * @param limitBytes how many bytes of uncompressed messages it can retain, however they compress
 */
public record Retention(long stableSlot, double usage, long limitBytes) {}
