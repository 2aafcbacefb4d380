package org.baton.api;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.ResourceBundle;
import java.util.ServiceLoader;
import java.util.function.Supplier;

/** Starts members and subscribers. Several members can share a JVM. */
public final class Baton {
  private Baton() {}

  /**
   * Authorizes the next member that starts with {@code directory} to found a group. That start
   * consumes the authorization. Call this once in the life of a group, as a step of its
   * installation: a program that calls it at every start founds a second group when it loses its
   * disk.
   *
   * @param directory the founder's data directory, or any directory for a memory-only group. It is
   *     created if it does not exist
   * @throws java.io.UncheckedIOException if {@code directory} holds the history of a group, is in
   *     use, or cannot be written
   */
  public static void authorizeFounding(Path directory) {
    loadImplementation().authorizeFounding(directory);
  }

  /**
   * Starts the first member of a new group, and is the same as {@link #join} if its data directory
   * or a seed knows of one. It waits until every seed runs.
   *
   * <p>It founds a group only after {@link #authorizeFounding}. Otherwise, if no seed is in a
   * group, the member terminates as {@link Termination.Cause#FAILED}. With a data directory and
   * another member as a seed, it first waits as {@link #join} does, and terminates as {@link
   * Termination.Cause#JOIN_TIMED_OUT}.
   *
   * @throws java.io.UncheckedIOException if the bind address or the data directory is unavailable
   */
  public static Member found(MemberConfig config, Application application) {
    return loadImplementation().found(config, application);
  }

  /**
   * Like {@link #found(MemberConfig, Application)}, for a memory-only group.
   *
   * @param foundingDirectory the argument of {@link #authorizeFounding}
   * @throws IllegalArgumentException if {@code config} has a data directory
   */
  public static Member found(MemberConfig config, Application application, Path foundingDirectory) {
    return loadImplementation().found(config, application, foundingDirectory);
  }

  /**
   * Starts a member that joins an existing group through {@link MemberConfig#seeds()}. It waits
   * only for its data directory, for up to 5 s; {@link Member#whenJoined()} completes when the
   * member can send. With a data directory that has been used, the member also contacts its last
   * view, and takes part in a restart from disk if the group has stopped.
   *
   * @throws java.io.UncheckedIOException if the bind address or the data directory is unavailable
   */
  public static Member join(MemberConfig config, Application application) {
    return loadImplementation().join(config, application);
  }

  /**
   * Starts a subscriber, which receives the group's durable messages and events without being a
   * member. Returns at once. The subscriber waits for as long as the group is down.
   *
   * @param application gets the callbacks of a member, on one thread, except those for snapshots
   *     and {@link Application#onTerminated}. They may take any time
   * @throws IllegalArgumentException if the files of the credentials are invalid
   */
  public static Subscription subscribe(
      SubscriberConfig config, SubscriptionStart start, Application application) {
    return loadImplementation().subscribe(config, start, application);
  }

  /**
   * Makes the JVM compile Baton and the application before real traffic depends on them. Without
   * this, a member that joins at full load lags for several seconds.
   *
   * <p>It runs a private, memory-only group on loopback, with swaps and a crash, and returns after
   * a few seconds of CPU time. No seed, credential or directory of {@code config} is contacted or
   * changed, other than the shared memory.
   *
   * @param applications creates throwaway instances, which must have no external effect
   * @param payloads returns a typical message on each call
   * @throws IllegalStateException if the private group fails three times
   */
  public static void warmUp(
      MemberConfig config, Supplier<Application> applications, Supplier<ByteBuffer> payloads)
      throws IOException, InterruptedException {
    loadImplementation().warmUp(config, applications, payloads);
  }

  /** Returns the modules on the class path, which a swap can name without a jar. */
  public static List<ModuleDescription> listModules() {
    return loadImplementation().listModules();
  }

  /**
   * Creates an authority for {@code group} in {@code directory}, and credentials named {@code
   * member}, {@code operator} and {@code subscriber}. See {@link Credentials#inDirectory}.
   */
  public static void createCredentials(Path directory, String group) {
    loadImplementation().createCredentials(directory, group);
  }

  /** Returns the version of Baton on the class path, such as {@code 0.1.0}. */
  public static String getVersion() {
    return ResourceBundle.getBundle("org.baton.api.build").getString("version");
  }

  static Implementation loadImplementation() {
    return ServiceLoader.load(Implementation.class, Baton.class.getClassLoader())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("baton-runtime is not on the class path"));
  }

  /** Implemented by baton-runtime. Applications do not use this interface. */
  public interface Implementation {
    void authorizeFounding(Path directory);

    Member found(MemberConfig config, Application application);

    Member found(MemberConfig config, Application application, Path foundingDirectory);

    Member join(MemberConfig config, Application application);

    Subscription subscribe(
        SubscriberConfig config, SubscriptionStart start, Application application);

    void warmUp(
        MemberConfig config, Supplier<Application> applications, Supplier<ByteBuffer> payloads)
        throws IOException, InterruptedException;

    List<ModuleDescription> listModules();

    SwapRequest sign(Credentials operator, String group, SwapRequest request);

    void createCredentials(Path directory, String group);
  }
}
