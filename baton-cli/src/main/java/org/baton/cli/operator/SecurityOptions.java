package org.baton.cli.operator;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.baton.api.Credentials;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a group and the credentials to use in it. */
final class SecurityOptions {
  @Option(
      names = "--group",
      paramLabel = "NAME",
      defaultValue = "${env:BATON_GROUP}",
      description = "The group's name. Default: $BATON_GROUP.")
  private @Nullable String group;

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:BATON_CREDENTIALS}",
      description =
          "The directory with ca.pem, NAME.pem and NAME.key. Default: $BATON_CREDENTIALS.")
  private @Nullable Path directory;

  @Option(
      names = "--identity",
      paramLabel = "NAME",
      defaultValue = "${env:BATON_IDENTITY}",
      description =
          "The NAME of the credential files. Default: $BATON_IDENTITY, or else 'member' for a"
              + " member, 'subscriber' for a subscriber, and 'operator' for the other commands.")
  private @Nullable String identity;

  @Option(
      names = "--disable-security",
      description = "Use no TLS and no signatures. Any process that connects can then run code.")
  private boolean securityDisabled;

  /** Fills in the settings that the user omitted. */
  void applyDefaults(String defaultGroup, Path defaultDirectory) {
    group = Objects.requireNonNullElse(group, defaultGroup);
    if (!securityDisabled) {
      directory = Objects.requireNonNullElse(directory, defaultDirectory);
    }
  }

  String getGroup() {
    if (group == null) {
      throw new IllegalArgumentException("--group or BATON_GROUP is required");
    }
    return group;
  }

  /** Returns empty with --disable-security. */
  Optional<Credentials> getCredentials(Role role) {
    if (securityDisabled == (directory != null)) {
      throw new IllegalArgumentException(
          "exactly one of --credentials (or BATON_CREDENTIALS) and --disable-security is required");
    }
    String name = Objects.requireNonNullElse(identity, role.toString());
    return Optional.ofNullable(directory).map(path -> Credentials.inDirectory(path, name));
  }

  /** A directory from before release 0.4.0 has only an operator's, which may subscribe too. */
  Optional<Credentials> getSubscriberCredentials() {
    Optional<Credentials> operator = getCredentials(Role.OPERATOR);
    Optional<Credentials> subscriber = getCredentials(Role.SUBSCRIBER);
    return operator
        .filter(it -> Files.exists(it.certificateChain()))
        .filter(_ -> !Files.exists(subscriber.orElseThrow().certificateChain()))
        .or(() -> subscriber);
  }
}
