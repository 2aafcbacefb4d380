package org.baton.api;

/** Identifies a message by its sender's {@link Peer#id()} and sequence number. */
public record MessageId(long senderId, long sequence) {}
