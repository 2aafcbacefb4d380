package org.baton.spi.service;

/** The exclusive right to propose one slot in one round. */
public record Turn(Round round, long slotIndex) {}
