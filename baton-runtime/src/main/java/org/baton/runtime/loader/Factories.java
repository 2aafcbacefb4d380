package org.baton.runtime.loader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.text.ThrowableCopy;
import org.baton.spi.ModuleFactory;
import org.slf4j.Logger;

/** The module factories of the class path or of one jar. */
final class Factories {
  private static final Logger LOGGER = PlainTextLogger.getLogger(Factories.class);

  private final String source;
  private final Map<ModuleDescription, ModuleFactory> factories = new LinkedHashMap<>();

  private Factories(String source, ClassLoader loader) {
    this.source = source;
    for (ModuleFactory factory : ServiceLoader.load(ModuleFactory.class, loader)) {
      ModuleDescription module = requireNonNull(factory.describe(), "describe() returned null");
      // A member calls it again on a thread that cannot be abandoned.
      requireNonNull(factory.describeServices(), "describeServices() returned null");
      if (listModules().stream().anyMatch(other -> isNamed(other, module.kind(), module.name()))) {
        throw new ServiceConfigurationError(source + " has two modules named " + module.name());
      }
      factories.put(module, factory);
    }
  }

  static Factories loadFromClassPath() throws Refused {
    try {
      return new Factories("the class path", Factories.class.getClassLoader());
    } catch (ServiceConfigurationError | LinkageError | RuntimeException e) {
      throw new Refused(
          "cannot load the modules on the class path: " + ThrowableCopy.describeChain(e), e);
    }
  }

  /**
   * Initializes every class of {@code jar}, so that none is first loaded on the protocol thread.
   * The jar's code runs on a thread of its own, which is abandoned after {@code timeout}.
   */
  static Factories loadFromJar(JarContents jar, String hash, Duration timeout) throws Refused {
    jar.requireSpiVersion();
    String name = "module-" + hash.substring(0, 12);
    var step = new AtomicReference<>("loading the jar");
    var task = new FutureTask<>(() -> initialize(name, jar, step));
    Thread thread = Thread.ofPlatform().daemon().name("baton-" + name).unstarted(task);
    thread.start();
    try {
      return task.get(timeout.toNanos(), NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Refused refused
          ? refused
          : new Refused(step.get() + " failed with an unprintable exception");
    } catch (TimeoutException e) {
      LOGGER.warn("Abandoning the thread {}, which did not return from module code", thread);
      AbandonedThreads.abandonThread(thread);
      throw new Refused(step.get() + " did not finish within " + timeout.toMillis() + " ms");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refused(step.get() + " was interrupted", e);
    } finally {
      task.cancel(true);
    }
  }

  /** A refusal omits its cause, whose stack trace would keep the jar's classes reachable. */
  @SuppressWarnings("UnusedException")
  private static Factories initialize(String name, JarContents jar, AtomicReference<String> step)
      throws Refused {
    Factories loaded;
    try {
      var loader = new ModuleClassLoader(name, jar);
      loader.requireNoRemovedTypes();
      Thread.currentThread().setContextClassLoader(loader);
      for (String className : loader.listClassNames()) {
        step.set("initializing class " + className);
        initializeClass(className, loader);
      }
      step.set("creating the jar's factories");
      loaded = new Factories("the jar", loader);
    } catch (Refused e) {
      throw e;
    } catch (Throwable e) {
      throw new Refused(step.get() + " failed: " + ThrowableCopy.describeChain(e));
    }
    if (loaded.factories.isEmpty()) {
      throw new Refused(
          "the jar lists no factory in META-INF/services/" + ModuleFactory.class.getName());
    }
    return loaded;
  }

  /**
   * A library's class may need an optional dependency. It then fails only if the module uses it.
   */
  private static void initializeClass(String className, ModuleClassLoader loader)
      throws ClassNotFoundException {
    try {
      Class.forName(className, true, loader);
    } catch (LinkageError e) {
      if (loader.isInFactoryPackage(className)) {
        throw e;
      }
    }
  }

  List<ModuleDescription> listModules() {
    return List.copyOf(factories.keySet());
  }

  List<ModuleFactory> listFactories() {
    return List.copyOf(factories.values());
  }

  ModuleFactory find(ModuleSpec spec) throws Refused {
    for (var entry : factories.entrySet()) {
      if (isNamed(entry.getKey(), spec.kind(), spec.name())) {
        return entry.getValue();
      }
    }
    List<String> names =
        listModules().stream().map(module -> module.name() + " (" + module.kind() + ")").toList();
    throw new Refused(
        "%s has no %s module named '%s'; it has %s"
            .formatted(source, spec.kind(), spec.name(), names));
  }

  private static boolean isNamed(ModuleDescription module, ModuleKind kind, String name) {
    return module.kind() == kind && module.name().equals(name);
  }
}
