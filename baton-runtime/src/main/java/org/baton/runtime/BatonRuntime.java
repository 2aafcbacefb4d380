package org.baton.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionStart;
import org.baton.api.SwapRequest;
import org.baton.core.assembly.StackMember;
import org.baton.core.member.join.StartMode;
import org.baton.core.memory.NodeRegion;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.storage.record.FoundingAuthorization;
import org.baton.runtime.disk.FileDisk;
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
  public void authorizeFounding(Path directory) {
    try (FileDisk disk = FileDisk.open(directory)) {
      FoundingAuthorization.write(disk);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot authorize a founding in " + directory + ": " + e, e);
    }
  }

  @Override
  public Member found(MemberConfig config, Application application) {
    return startFounder(config, application, () -> StartMode.FOUND_IF_AUTHORIZED);
  }

  @Override
  public Member found(MemberConfig config, Application application, Path foundingDirectory) {
    if (config.dataDirectory().isPresent()) {
      throw new IllegalArgumentException(
          "foundingDirectory is for a memory-only group; authorize the founding in the data directory");
    }
    return startFounder(config, application, () -> consumeAuthorization(foundingDirectory));
  }

  /** Founds a group without an authorization. No supervisor may repeat the calling program. */
  public static Member foundTemporaryGroup(MemberConfig config, Application application) {
    return startFounder(config, application, () -> StartMode.FOUND);
  }

  private static StartMode consumeAuthorization(Path directory) {
    try (FileDisk disk = FileDisk.open(directory)) {
      return FoundingAuthorization.consume(disk) ? StartMode.FOUND : StartMode.FOUND_IF_AUTHORIZED;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot use the founding directory " + directory + ": " + e, e);
    }
  }

  private static Member startFounder(
      MemberConfig config, Application application, Supplier<StartMode> mode) {
    config.modules().forEach(spec -> validateFoundingModule(config, spec));
    return startMember(config, application, mode, NodeRegion.DEFAULT_LOG_BYTES);
  }

  @Override
  public Member join(MemberConfig config, Application application) {
    if (config.seeds().isEmpty() && config.dataDirectory().isEmpty()) {
      throw new IllegalArgumentException("seeds is empty; a member joins through at least one");
    }
    return startMember(config, application, () -> StartMode.JOIN, NodeRegion.DEFAULT_LOG_BYTES);
  }

  /** Calls {@code mode} last, so that invalid settings or a used port consume no authorization. */
  static RuntimeMember startMember(
      MemberConfig requested, Application application, Supplier<StartMode> mode, long maxLogBytes) {
    checkNettyVersion();
    MemberConfig config = DirectMemoryLimit.limitRetention(requested);
    return RuntimeMember.start(
        config,
        maxLogBytes,
        JarModuleLoader::new,
        (self, platform) -> StackMember.start(self, config, application, platform, mode.get()));
  }

  @Override
  public Subscription subscribe(
      SubscriberConfig config, SubscriptionStart start, Application application) {
    checkNettyVersion();
    return new RuntimeSubscription(
        config,
        Objects.requireNonNull(start, "start"),
        Objects.requireNonNull(application, "application"));
  }

  @Override
  public void warmUp(
      MemberConfig config, Supplier<Application> applications, Supplier<ByteBuffer> payloads)
      throws IOException, InterruptedException {
    checkNettyVersion();
    WarmUpGroup.warmUp(config, applications, payloads, RuntimePlatform.MEMBERS_PER_CORE);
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
    if (!spec.components().isEmpty()) {
      throw new IllegalArgumentException(prefix + "only a swap can install components");
    }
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
