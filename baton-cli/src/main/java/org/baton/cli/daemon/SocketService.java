package org.baton.cli.daemon;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.socket.ClientSession;
import org.baton.socket.LocalSocketServer;

/** Makes each client of the local socket the application of one incarnation. */
final class SocketService implements DaemonService {
  private final LocalSocketServer server;
  private CompletableFuture<ClientSession> session = new CompletableFuture<>();

  SocketService(LocalSocketServer server) {
    this.server = server;
  }

  @Override
  public Optional<CompletableFuture<Client>> acceptClient() {
    session = server.acceptSession();
    return Optional.of(
        session.thenApply(
            it -> new Client(it, it.whenInputEnded(), it.whenOutputEnded(), it::isReading)));
  }

  @Override
  public void attach(Member member) {
    session.join().attach(member);
  }

  @Override
  public void close() {
    server.close();
  }
}
