package org.baton.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.assembly.StackMember;
import org.baton.core.platform.ModuleLoader;
import org.baton.runtime.loader.DetachedInstance;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.runtime.loader.SwapSigner;
import org.baton.transport.security.CredentialGenerator;

/** The implementation behind {@link Baton}, found through the {@link java.util.ServiceLoader}. */
public final class BatonRuntime implements Baton.Implementation {
  private static final Duration CREDENTIAL_VALIDITY = Duration.ofDays(365);

  static {
    NettyLogging.configurePrivateNetty();
  }

  /**
   * Throws {@link IllegalStateException} if the application's dependencies have selected Netty 4.1.
   */
  private static void checkNettyVersion() {
    try {
      Class.forName("io.netty.channel.IoHandler", false, BatonRuntime.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(
          "Baton needs Netty 4.2, but the class path has an older version or none; depend on org.baton:baton-embedded instead of baton-runtime and baton-monitor",
          e);
    }
  }

  @Override
  public Member found(MemberConfig requested, Application application) {
    checkNettyVersion();
    MemberConfig config = DirectMemoryLimit.limitRetention(requested);
    config.modules().forEach(spec -> validateFoundingModule(config, spec));
    return RuntimeMember.start(
        config,
        JarModuleLoader::new,
        (self, platform) -> StackMember.found(self, config, application, platform));
  }

  @Override
  public Member join(MemberConfig requested, Application application) {
    checkNettyVersion();
    MemberConfig config = DirectMemoryLimit.limitRetention(requested);
    if (config.seeds().isEmpty() && config.dataDirectory().isEmpty()) {
      throw new IllegalArgumentException("seeds is empty; a member joins through at least one");
    }
    return RuntimeMember.start(
        config,
        JarModuleLoader::new,
        (self, platform) -> StackMember.join(self, config, application, platform));
  }

  @Override
  public void warmUp(
      MemberConfig config, Supplier<Application> applications, Supplier<ByteBuffer> payloads)
      throws IOException, InterruptedException {
    checkNettyVersion();
    WarmUpGroup.warmUp(config, applications, payloads);
  }

  @Override
  public List<ModuleDescription> listModules() {
    return JarModuleLoader.listModules();
  }

  @Override
  public SwapRequest sign(Credentials operator, String group, SwapRequest request) {
    return SwapSigner.sign(operator, group, request);
  }

  @Override
  public void createCredentials(Path directory, String group) {
    CredentialGenerator.generateAll(directory, group, CREDENTIAL_VALIDITY);
  }

  /** Throws {@link IllegalArgumentException} if no other member could connect to the address. */
  public static void checkAdvertisedAddress(MemberConfig config) {
    if (config.advertisedAddress().matches("(0\\.0\\.0\\.0|\\[[0:]+]):\\d+")) {
      throw new IllegalArgumentException(
          "advertisedAddress '%s' is a wildcard; set an address that other members can connect to"
              .formatted(config.advertisedAddress()));
    }
  }

  private static void validateFoundingModule(MemberConfig config, ModuleSpec spec) {
    String prefix = "cannot found a group with the " + spec.kind() + " module " + spec + ": ";
    if (spec.hasArtifact()) {
      throw new IllegalArgumentException(prefix + "a founding module must be on the class path");
    }
    try {
      // A module on the class path has no signature.
      var loader = new JarModuleLoader(config, Optional.empty());
      DetachedInstance.construct(config, spec, loader.load(spec, null));
    } catch (ModuleLoader.Refused | IllegalArgumentException e) {
      throw new IllegalArgumentException(prefix + e.getMessage(), e);
    }
  }
}
