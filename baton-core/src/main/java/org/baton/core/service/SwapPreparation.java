package org.baton.core.service;

/**
 * A member's result of verifying a swap's signature and loading its modules.
 *
 * @param reason empty if the member is prepared
 */
public record SwapPreparation(String swapId, Result result, String reason) {
  public enum Result {
    PREPARED,
    REFUSED,

    /** Only the member's wall clock refuses the signature, and the other clocks may overrule it. */
    EXPIRED,
    /** The modules are loaded, and the member's archive has yet to sync their jars. */
    ARCHIVING
  }

  public boolean isLoaded() {
    return result == Result.PREPARED || result == Result.ARCHIVING;
  }
}
