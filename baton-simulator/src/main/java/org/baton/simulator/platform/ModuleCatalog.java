package org.baton.simulator.platform;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/**
 * The code that simulated members can load. A jar is random bytes that stand for some factories: a
 * member gets a factory only if it presents those bytes, so the group must really distribute them.
 */
public final class ModuleCatalog implements ModuleLoader {
  private static final String CLASS_PATH = "";
  private static final List<ModuleFactory> BUILT_IN_FACTORIES =
      ServiceLoader.load(ModuleFactory.class, ModuleCatalog.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private final Map<String, List<ModuleFactory>> factoriesByHash = new HashMap<>();
  private final SeededRandom random;
  private final Set<String> unloadableHashes = new HashSet<>();
  private final Set<String> revokedHashes = new HashSet<>();
  private final Set<String> expiredRequestIds = new HashSet<>();

  public ModuleCatalog(SeededRandom random) {
    this.random = random;
    factoriesByHash.put(CLASS_PATH, BUILT_IN_FACTORIES);
  }

  public static List<ModuleFactory> getBuiltInFactories() {
    return BUILT_IN_FACTORIES;
  }

  /** Returns the built-in modules of one kind, with default parameters. */
  public static List<ModuleSpec> listBuiltIn(ModuleKind kind, int groupSize) {
    return BUILT_IN_FACTORIES.stream()
        .map(ModuleFactory::describe)
        .filter(module -> module.kind() == kind && module.maxGroupSize() >= groupSize)
        .map(module -> ModuleSpec.of(kind, module.name()))
        .toList();
  }

  /** Returns a new jar that contains {@code factories}. */
  public Artifact createJar(List<ModuleFactory> factories) {
    return createJar(factories, (int) random.nextLogUniform(1 << 10, 300 << 10));
  }

  public Artifact createJar(List<ModuleFactory> factories, int byteCount) {
    Artifact jar = new Artifact(random.nextBytes(byteCount));
    factoriesByHash.put(jar.getHash(), factories);
    return jar;
  }

  /** Makes every load of {@code jar} fail, as on a full temporary directory, or succeed again. */
  public void setLoadable(Artifact jar, boolean isLoadable) {
    if (isLoadable) {
      unloadableHashes.remove(jar.getHash());
    } else {
      unloadableHashes.add(jar.getHash());
    }
  }

  /** From now on, members trust no authority that has signed {@code jar}. */
  public void revokeSignatures(Artifact jar) {
    revokedHashes.add(jar.getHash());
  }

  /** From now on, members find the signature of {@code request} expired. */
  public void expireSignature(SwapRequest request) {
    expiredRequestIds.add(request.id());
  }

  @Override
  public ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact) throws Refused {
    String hash = artifact == null ? CLASS_PATH : artifact.getHash();
    if (!hash.equals(spec.artifactHash())) {
      throw new IllegalStateException(spec + " was loaded from the jar '" + hash + "'");
    }
    if (unloadableHashes.contains(hash)) {
      throw new Refused("No space left on device");
    }
    for (ModuleFactory factory : factoriesByHash.getOrDefault(hash, List.of())) {
      ModuleDescription module = factory.describe();
      if (module.kind() == spec.kind() && module.name().equals(spec.name())) {
        return factory;
      }
    }
    throw new Refused("there is no " + spec.kind() + " module " + spec);
  }

  @Override
  public void verifyJar(String hash, List<SwapRequest> requests) throws Refused {
    if (revokedHashes.contains(hash)) {
      throw new Refused("the jar is not signed by an operator");
    }
  }

  @Override
  public Optional<Grant> authorize(SwapRequest request) throws Refused {
    if (expiredRequestIds.contains(request.id())) {
      throw new Expired(new Refused("the request expired"));
    }
    return Optional.empty();
  }
}
