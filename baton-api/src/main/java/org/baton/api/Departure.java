package org.baton.api;

/**
 * A member's removal from the group.
 *
 * @param lastSequence the sequence number of its last delivered message
 */
public record Departure(Peer member, boolean voluntary, String reason, long lastSequence) {}
