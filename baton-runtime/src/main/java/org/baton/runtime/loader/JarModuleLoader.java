package org.baton.runtime.loader;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Artifact;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.runtime.disk.SpoolFiles;
import org.baton.spi.ModuleFactory;
import org.baton.transport.security.ReloadingCredentials;
import org.jspecify.annotations.Nullable;

/**
 * Loads modules from the class path and from jars. It retains nothing that it returns, so a jar's
 * classes are collected with the last reference to its factory.
 */
public final class JarModuleLoader implements ModuleLoader {
  private static final Duration INITIALIZATION_TIMEOUT = Duration.ofSeconds(15);

  private final MemberConfig config;
  private final Map<String, WeakReference<JarContents>> contentsByHash = new HashMap<>();

  /** Empty if security is disabled. */
  private final Optional<ReloadingCredentials> credentials;

  /**
   * {@code credentials} must be those of the member's TLS, which reloads them every second. Others
   * could miss the removal of an authority.
   */
  public JarModuleLoader(MemberConfig config, Optional<ReloadingCredentials> credentials) {
    this.config = config;
    this.credentials = credentials;
  }

  /** Returns the modules on the class path. */
  public static List<ModuleDescription> listModules() {
    try {
      return Factories.loadFromClassPath().listModules();
    } catch (Refused e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /**
   * Returns the factories of a jar as a member loads them, but verifies no signature. For tools
   * that run on the author's own jar.
   */
  public static List<ModuleFactory> loadFactories(Artifact jar) throws Refused {
    return Factories.loadFromJar(JarContents.read(jar), jar.getHash(), INITIALIZATION_TIMEOUT)
        .listFactories();
  }

  @Override
  public ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact) throws Refused {
    ModuleFactory factory = loadFactory(spec, artifact);
    DetachedInstance.linkConstructor(config, spec, factory);
    return factory;
  }

  private ModuleFactory loadFactory(ModuleSpec spec, @Nullable Artifact artifact) throws Refused {
    if (!spec.hasArtifact()) {
      return Factories.loadFromClassPath().find(spec);
    }
    if (artifact == null || !artifact.getHash().equals(spec.artifactHash())) {
      throw new Refused("the jar with hash " + spec.artifactHash() + " is missing");
    }
    JarContents contents = readContents(artifact);
    return Factories.loadFromJar(contents, artifact.getHash(), INITIALIZATION_TIMEOUT).find(spec);
  }

  /** The modules of one jar share its temporary copy. */
  private synchronized JarContents readContents(Artifact jar) throws Refused {
    contentsByHash.values().removeIf(reference -> reference.refersTo(null));
    WeakReference<JarContents> known = contentsByHash.get(jar.getHash());
    JarContents contents = known == null ? null : known.get();
    if (contents == null) {
      contents = JarContents.read(jar, new SpoolFiles(config.dataDirectory()));
      contentsByHash.put(jar.getHash(), new WeakReference<>(contents));
    }
    return contents;
  }

  @Override
  public void verifyJar(String hash, List<SwapRequest> requests) throws Refused {
    if (credentials.isPresent()) {
      RequestSignature.verifyJar(hash, requests, credentials.get().get(), config.group());
    }
  }

  @Override
  public Optional<Grant> authorize(SwapRequest request) throws Refused {
    if (credentials.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(RequestSignature.verify(request, credentials.get().get(), config.group()));
  }
}
