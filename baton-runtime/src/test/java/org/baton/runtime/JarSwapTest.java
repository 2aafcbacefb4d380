package org.baton.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.ServiceLoader;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.protocols.order.Sequencer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class JarSwapTest extends GroupTestBase {
  /** The class loaders of all {@link PackagedFactory} instances. */
  private static final List<WeakReference<ClassLoader>> LOADERS = new CopyOnWriteArrayList<>();

  public static ModuleFactory createDelegate(ClassLoader jarLoader) {
    LOADERS.add(new WeakReference<>(jarLoader));
    return new Sequencer.Factory();
  }

  /** The only class in the test's jar. */
  public static final class PackagedFactory implements ModuleFactory {
    /** Pins the jar's class loader for as long as a thread that has set it lives. */
    private static final ThreadLocal<PackagedFactory> LAST_USED = new ThreadLocal<>();

    private final ModuleFactory delegate;

    /** A jar cannot link against the class path, so it reaches the test by reflection. */
    public PackagedFactory() throws ReflectiveOperationException {
      delegate =
          (ModuleFactory)
              Class.forName(
                      "org.baton.runtime.JarSwapTest", true, ModuleFactory.class.getClassLoader())
                  .getMethod("createDelegate", ClassLoader.class)
                  .invoke(null, getClass().getClassLoader());
    }

    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(ModuleKind.TOTAL_ORDER, "packaged", 10);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      LAST_USED.set(this);
      requireOwnProvider();
      ProtocolModule module = delegate.create(context, roster, parameters);
      // Unlike an anonymous class, a proxy needs no further class file in the jar.
      return (ProtocolModule)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ProtocolModule.class},
              (_, method, arguments) -> {
                requireOwnProvider();
                return method.invoke(module, arguments);
              });
    }

    private void requireOwnProvider() {
      if (ServiceLoader.load(ModuleFactory.class).stream()
          .noneMatch(it -> it.type() == getClass())) {
        throw new IllegalStateException("ServiceLoader does not search the jar");
      }
    }
  }

  @BeforeEach
  void forgetLoaders() {
    LOADERS.clear();
  }

  @Test
  void jarReachesMembersAndJoinersAndIsCollectedAfterItsRetirement() throws Exception {
    List<RecordingApplication> members = new ArrayList<>(group.startMembers(3));
    Artifact jar = createJar();
    ModuleSpec spec = jar.selectModule(ModuleKind.TOTAL_ORDER, "packaged");
    Member initiator = members.getLast().getMember();
    completeSwap(initiator, SwapRequest.of(spec).withArtifacts(jar));
    members.add(group.addMember(new RecordingApplication()));
    Member joiner = members.getLast().getMember();
    sendMessages(joiner, 100, 100);

    assertSameDeliveries(members, 100);
    assertThat(joiner.getStatus().modules()).contains(spec);
    waitUntil(() -> LOADERS.size() == 4);
    // The first swap keeps the jar for a rollback, and the second releases it.
    for (String name : List.of("rotating-sequencer", "sequencer")) {
      completeSwap(joiner, SwapRequest.of(ModuleSpec.of(ModuleKind.TOTAL_ORDER, name)));
    }
    waitUntil(
        () -> {
          System.gc();
          return LOADERS.stream().allMatch(loader -> loader.refersTo(null));
        });
  }

  @Test
  void groupRestartsWithTheJarThatItLastRan(@TempDir Path directory) throws Exception {
    group.dataRoot = directory;
    List<RecordingApplication> members = group.startMembers(3);
    Artifact jar = createJar();
    ModuleSpec spec = jar.selectModule(ModuleKind.TOTAL_ORDER, "packaged");
    Member initiator = members.getLast().getMember();
    completeSwap(initiator, SwapRequest.of(spec).withArtifacts(jar));
    assertThat(initiator.multicast(new byte[1]).join()).isInstanceOf(SendResult.Accepted.class);

    members.forEach(member -> member.getMember().close());
    List<RecordingApplication> restarted = members.stream().map(group::restartMember).toList();

    LocalGroup.waitForView(restarted);
    sendMessages(restarted.getFirst().getMember(), 1, 1);
    assertSameDeliveries(restarted, 2);
    assertThat(restarted).allMatch(it -> it.getMember().getStatus().modules().contains(spec));
    group.closeMembers();
  }

  @Test
  void joinerRunsAJarOfAReplacedAuthorityOnlyOnceItIsSignedAgain(@TempDir Path directory)
      throws Exception {
    Rotation rotation = retainJarOfOldAuthority(directory);
    completeSwap(rotation.member(), rotation.sign(SwapRequest.rollback()));

    rotation.removeOldAuthority();
    int loaderCount = LOADERS.size();
    Member refusing = group.startMember(new RecordingApplication(), "127.0.0.1:0");
    assertThatThrownBy(refusing.whenJoined()::join)
        .hasMessageContainingAll("not signed by an operator", "baton sign-jars");
    assertThat(LOADERS).hasSize(loaderCount);

    rotation.signJar();

    Member joiner = group.addMember(new RecordingApplication()).getMember();
    assertThat(joiner.getStatus().modules()).contains(rotation.spec());
  }

  @Test
  void rollbackActivatesAJarOfAReplacedAuthorityOnlyOnceItIsSignedAgain(@TempDir Path directory)
      throws Exception {
    Rotation rotation = retainJarOfOldAuthority(directory);
    rotation.removeOldAuthority();

    SwapRecord refused = rotation.member().swap(rotation.sign(SwapRequest.rollback())).join();
    assertThat(refused.state()).isEqualTo(SwapRecord.State.ABORTED);
    assertThat(refused.reason()).contains("baton sign-jars");

    rotation.signJar();

    completeSwap(rotation.member(), rotation.sign(SwapRequest.rollback()));
    assertThat(rotation.member().getStatus().modules()).contains(rotation.spec());
  }

  /** The signature omits the expected modules, so they must not make a request do anything else. */
  @Test
  void expectationThatIsAddedAfterTheSignatureCanOnlyPreventTheSwap(@TempDir Path directory)
      throws Exception {
    Rotation rotation = retainJarOfOldAuthority(directory);
    Member member = rotation.member();
    List<ModuleSpec> modules = member.getStatus().modules();
    ModuleSpec target = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");

    SwapRequest wrong =
        rotation.sign(SwapRequest.of(target)).withExpectedModules(List.of(rotation.spec()));
    completeSwap(member, SwapRecord.State.REJECTED, wrong);
    assertThat(member.getStatus().modules()).isEqualTo(modules);

    SwapRequest current = rotation.sign(SwapRequest.of(target)).withExpectedModules(modules);
    assertThat(member.swap(current).join())
        .returns(SwapRecord.State.COMPLETED, SwapRecord::state)
        .returns(List.of(target), SwapRecord::modules);
  }

  /** A group that trusts two authorities. Only the old one has signed the jar of {@code spec}. */
  private record Rotation(Member member, ModuleSpec spec, Credentials operator, String authority) {
    SwapRequest sign(SwapRequest request) {
      return operator.sign(LocalGroup.NAME, request);
    }

    void removeOldAuthority() throws IOException {
      Files.writeString(operator.authorities(), authority);
    }

    void signJar() {
      completeSwap(member, SwapRecord.State.VALIDATED, sign(SwapRequest.of(spec).asDryRun()));
    }
  }

  /** The jar is the target of a rollback. */
  private Rotation retainJarOfOldAuthority(Path directory) throws IOException {
    Path oldDirectory = directory.resolve("old");
    Path newDirectory = directory.resolve("new");
    Baton.createCredentials(oldDirectory, LocalGroup.NAME);
    Baton.createCredentials(newDirectory, LocalGroup.NAME);
    Credentials oldOperator = Credentials.inDirectory(oldDirectory, "operator");
    Credentials newOperator = Credentials.inDirectory(newDirectory, "operator");
    String newAuthority = Files.readString(newOperator.authorities());
    Files.writeString(
        newOperator.authorities(), newAuthority + Files.readString(oldOperator.authorities()));
    group.settings =
        builder -> builder.credentials(Credentials.inDirectory(newDirectory, "member"));
    Member member = group.startMembers(2).getFirst().getMember();
    Artifact jar = createJar();
    ModuleSpec spec = jar.selectModule(ModuleKind.TOTAL_ORDER, "packaged");
    ModuleSpec builtIn = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer");
    completeSwap(
        member, oldOperator.sign(LocalGroup.NAME, SwapRequest.of(spec).withArtifacts(jar)));
    completeSwap(member, oldOperator.sign(LocalGroup.NAME, SwapRequest.of(builtIn)));
    return new Rotation(member, spec, newOperator, newAuthority);
  }

  private static void completeSwap(Member member, SwapRequest request) {
    completeSwap(member, SwapRecord.State.COMPLETED, request);
  }

  private static void completeSwap(
      Member member, SwapRecord.State expectedState, SwapRequest request) {
    SwapRecord swap = member.swap(request).join();
    assertThat(swap.state()).as(swap.reason()).isEqualTo(expectedState);
  }

  /** Incompressible padding makes the jar large enough for a spool file. */
  private static Artifact createJar() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Baton-SPI-Version", "" + ModuleFactory.SPI_VERSION);
    String classFile = PackagedFactory.class.getName().replace('.', '/') + ".class";
    byte[] padding = new byte[2 << 20];
    new Random(1).nextBytes(padding);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream output = new JarOutputStream(bytes, manifest);
        InputStream classBytes = JarSwapTest.class.getResourceAsStream("/" + classFile)) {
      output.putNextEntry(new JarEntry("META-INF/services/" + ModuleFactory.class.getName()));
      output.write(PackagedFactory.class.getName().getBytes(UTF_8));
      output.putNextEntry(new JarEntry(classFile));
      classBytes.transferTo(output);
      output.putNextEntry(new JarEntry("padding"));
      output.write(padding);
    }
    return new Artifact(bytes.toByteArray());
  }
}
