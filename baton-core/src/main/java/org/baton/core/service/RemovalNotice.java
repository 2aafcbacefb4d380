package org.baton.core.service;

import java.util.List;
import org.baton.core.state.Removal;

/** The receiving node is no longer in the group, and the group no longer needs it. */
public record RemovalNotice(List<Removal> removals, Archives.DurablePoint durablePoint) {}
