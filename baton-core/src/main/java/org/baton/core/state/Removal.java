package org.baton.core.state;

/** A member to remove, and the reason that it and the operators are told. */
public record Removal(long memberId, boolean voluntary, String reason) {}
