package org.baton.core.service;

import java.util.function.Function;
import java.util.function.Supplier;
import org.baton.core.state.Command;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;

/** What the node side uses of the member in its own process. */
public record DelegatePort(
    long memberId,
    Supplier<MemberReport> report,
    SendPort sends,
    Command.Credit lastCredit,
    Function<ModuleContext, ProtocolModule> libraryProxy) {}
