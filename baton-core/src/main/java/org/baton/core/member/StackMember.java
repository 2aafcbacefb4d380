package org.baton.core.member;

import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.stack.HandlerGuard;

/** A member on a {@link Platform}. */
public abstract class StackMember implements Member {
  /** Starts the first member of a new group. Callable from any thread. */
  @SuppressWarnings("DoNotCallSuggester")
  public static StackMember found(
      Peer self, MemberConfig config, Application application, Platform platform) {
    throw new UnsupportedOperationException();
  }

  /** Starts a member that joins through its seeds. Callable from any thread. */
  @SuppressWarnings("DoNotCallSuggester")
  public static StackMember join(
      Peer self, MemberConfig config, Application application, Platform platform) {
    throw new UnsupportedOperationException();
  }

  public abstract Network.Receiver getReceiver();

  /** Returns the nanoseconds until the next alarm. */
  public abstract long runOnce();

  public abstract HandlerGuard getGuard();
}
