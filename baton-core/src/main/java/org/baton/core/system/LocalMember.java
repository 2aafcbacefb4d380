package org.baton.core.system;

import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.platform.Platform;

/** What the fixed modules of one member are constructed with. */
public record LocalMember(Peer self, MemberConfig config, Platform platform, Counters counters) {}
