package org.baton.runtime.admin;

import org.baton.api.MemberStatus;
import org.baton.api.Peer;

/** The status of the group as {@code member} knows it. */
public record MemberReport(Peer member, MemberStatus status) {}
