package org.baton.runtime;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the stack has dropped a jar's factory, even if the jar's classes are still pinned.
 */
final class JarReleaseDetector implements ModuleLoader {
  /** Only the stack refers to this object, whereas the jar's code may refer to its own factory. */
  private record TrackedFactory(ModuleFactory delegate) implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return delegate.describe();
    }

    @Override
    public ModuleServices describeServices() {
      return delegate.describeServices();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      // ServiceLoader searches this loader. The stack confines it to the handlers of the instance.
      Thread.currentThread().setContextClassLoader(delegate.getClass().getClassLoader());
      return delegate.create(context, roster, parameters);
    }
  }

  private final ModuleLoader delegate;
  private final Queue<WeakReference<ModuleFactory>> factories = new ConcurrentLinkedQueue<>();

  JarReleaseDetector(ModuleLoader delegate) {
    this.delegate = delegate;
  }

  /** Tells whether a factory was collected since the previous call. */
  boolean pollRelease() {
    return factories.removeIf(factory -> factory.refersTo(null));
  }

  @Override
  public ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact) throws Refused {
    ModuleFactory factory = delegate.load(spec, artifact);
    if (spec.hasArtifact()) {
      factory = new TrackedFactory(factory);
      factories.add(new WeakReference<>(factory));
    }
    return factory;
  }

  @Override
  public void verifyJar(String hash, List<SwapRequest> requests) throws Refused {
    delegate.verifyJar(hash, requests);
  }

  @Override
  public Optional<Grant> authorize(SwapRequest request) throws Refused {
    return delegate.authorize(request);
  }
}
