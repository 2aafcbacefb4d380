package org.baton.cli.daemon;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.MemberConfig;
import org.baton.socket.LocalSocketServer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the local socket. */
public final class SocketOptions implements DaemonService.Factory {
  @Option(
      names = "--socket",
      paramLabel = "FILE",
      description = "A Unix domain socket. The member runs while a client is connected to it.")
  private @Nullable Path path;

  @Option(
      names = "--socket-users",
      paramLabel = "USER",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Who may connect to the socket. Default: the user of this process.")
  private List<String> userNames = new ArrayList<>();

  public boolean isEnabled() {
    return path != null;
  }

  @Override
  public void validate(MemberConfig config) {
    if (!lookUpUsers(userNames).isEmpty() && path == null) {
      throw new IllegalArgumentException("--socket-users needs --socket");
    }
  }

  @Override
  public Optional<DaemonService> start(MemberConfig config) throws IOException {
    return path == null
        ? Optional.empty()
        : Optional.of(
            new SocketService(new LocalSocketServer(path, lookUpUsers(userNames), config)));
  }

  public static Set<UserPrincipal> lookUpUsers(List<String> userNames) {
    return userNames.stream().map(SocketOptions::lookUpUser).collect(Collectors.toSet());
  }

  private static UserPrincipal lookUpUser(String name) {
    try {
      return FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName(name);
    } catch (IOException e) {
      throw new IllegalArgumentException("--socket-users names the unknown user '" + name + "'", e);
    }
  }
}
