package org.baton.simulator.mutation;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.baton.simulator.TakeoverScripts;
import org.baton.simulator.cluster.RegressionCheck;
import org.baton.simulator.cluster.Violation;
import org.baton.testing.SourcePatch;

/** A private copy of all of Baton's classes, in which some classes are patched. */
final class MutatedStack implements AutoCloseable {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private final URLClassLoader loader;

  /** Runs inside the copy, so its signature has only JDK types. */
  public static final class SeedRunner implements BiFunction<Long, String, List<String>> {
    public SeedRunner() {}

    /** Returns nothing if a member failed an internal check, which would be a free detection. */
    @Override
    public List<String> apply(Long seed, String searchName) {
      Search search = Search.valueOf(searchName);
      if (search == Search.REGRESSION_SEEDS) {
        return search.runSeed(seed).stream()
            .filter(it -> it.check().equals(RegressionCheck.NAME))
            .map(Violation::toString)
            .toList();
      }
      // These checks of the harness are neither invariants nor internal checks.
      Set<String> ignoredChecks =
          Set.of("no_false_eviction", "resource_leak", RegressionCheck.NAME);
      List<Violation> violations =
          search.runSeed(seed).stream().filter(it -> !ignoredChecks.contains(it.check())).toList();
      // Only simulated memory notices the read of an overwritten entry. A file returns wrong bytes.
      boolean readsOverwrittenEntry =
          violations.stream().anyMatch(it -> it.detail().contains("there is no entry at address"));
      // A member checks no_gap_or_duplicate itself, and fails before its history could show the
      // gap.
      boolean skipsIndex =
          violations.stream().anyMatch(it -> it.detail().contains("the next message has index"));
      // A slot whose list of runs is overwritten fails its member before any wrong delivery.
      boolean readsOverwrittenSlot = search == Search.OVERRUN_OF_A_BACKLOG;
      return readsOverwrittenEntry
              || readsOverwrittenSlot
              || skipsIndex
              || violations.stream()
                  .allMatch(
                      it ->
                          it.isInvariant()
                              || it.check().equals(TakeoverScripts.RESUMED_INSTANCE_CHECK))
          ? violations.stream().map(Violation::toString).toList()
          : List.of();
    }
  }

  MutatedStack(List<SourcePatch> patches, Path directory) throws IOException {
    SourcePatch.compilePatches(patches, directory);

    List<URL> urls = new ArrayList<>(List.of(directory.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    ClassLoader libraries =
        new ClassLoader(MutatedStack.class.getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("org.baton.")) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };
    loader = new URLClassLoader(urls.toArray(URL[]::new), libraries);
  }

  /** Returns the invariants that a seed shows to be broken. */
  List<String> findBrokenInvariants(long seed, Search search) {
    try {
      return runInCopy(SeedRunner.class, seed, search.name());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the copy of SeedRunner cannot be created", e);
    }
  }

  /** Applies a new instance of the copy of {@code runnerType}. */
  @SuppressWarnings("unchecked")
  List<String> runInCopy(
      Class<? extends BiFunction<Long, String, List<String>>> runnerType,
      long seed,
      String argument)
      throws ReflectiveOperationException {
    Object runner = loader.loadClass(runnerType.getName()).getConstructor().newInstance();
    return ((BiFunction<Long, String, List<String>>) runner).apply(seed, argument);
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }
}
