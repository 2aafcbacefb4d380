package org.baton.core.node;

import java.util.Optional;
import java.util.function.Supplier;
import org.baton.core.delivery.SendPort;
import org.baton.core.transfer.JarLibrary;

/** What the node side uses of the member in its own process. */
public record DelegatePort(
    long memberId,
    Supplier<MemberReport> report,
    SendPort sends,
    JarLibrary library,
    Optional<ArchivedBlocks> archives) {}
