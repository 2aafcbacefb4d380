package org.baton.cli.operator;

import java.util.List;
import org.baton.api.SwapRequest;
import org.baton.runtime.admin.AdminClient;
import picocli.CommandLine.Command;

/** {@code baton rollback}. */
@Command(
    name = "rollback",
    description =
        "Abort a shadow, and reinstall the modules that the last completed swap replaced.")
public final class RollbackCommand extends ReplacementCommand {
  @Override
  List<SwapRequest> createRequests(AdminClient client) {
    return List.of(SwapRequest.rollback());
  }
}
