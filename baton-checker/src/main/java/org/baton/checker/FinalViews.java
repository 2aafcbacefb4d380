package org.baton.checker;

import java.util.Set;
import org.baton.api.View;

/**
 * A member's last views, which a crash may have kept from every application.
 *
 * @param committed the view in its last status
 * @param recordedVoterIds the voters of the last view on its disk after its crash, or none
 */
public record FinalViews(View committed, Set<Long> recordedVoterIds) {}
