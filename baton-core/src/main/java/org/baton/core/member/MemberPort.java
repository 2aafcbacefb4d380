package org.baton.core.member;

import java.util.function.Supplier;
import org.baton.core.node.MemberReport;
import org.baton.core.transfer.JarLibrary;

/** What a member's connection to its node uses of the rest of the member. */
record MemberPort(
    Supplier<MemberReport> report,
    SendQueue sendQueue,
    SlotBacklog backlog,
    Supplier<JarLibrary> library) {}
