package org.baton.cli.daemon;

import org.baton.api.Application;
import org.baton.api.Message;

/** The application of a daemon without a client. */
final class EmptyApplication implements Application {
  @Override
  public void onMessage(Message message) {}

  @Override
  public boolean permitsOperatorSends() {
    return true;
  }
}
