package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.service.ModuleLibrary;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.SwapProposal;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JarLibraryTest {
  private final FakeNetwork network = new FakeNetwork(1);
  private final List<TestMember> members = new ArrayList<>();
  private final Artifact jar = createJar();
  private final ModuleSpec spec = jar.selectModule(ModuleKind.TOTAL_ORDER, "new");

  private final class TestMember implements ModuleLoader, ModuleLibrary.Results {
    final FakeMember member = new FakeMember(network);
    final JarLibrary library =
        member.install(
            context -> new JarLibrary(context, member.local, member.getProtocolExecutor()));
    final Client client = member.install(context -> Client.create(context, this));
    final List<String> results = new ArrayList<>();
    int loadCount;
    boolean refusing;

    void requestLoad(ModuleSpec requested) {
      member.schedule(0, () -> client.library().load(requested, client.listener()));
    }

    @Override
    public ModuleFactory load(ModuleSpec requested, Artifact artifact) throws Refused {
      loadCount++;
      if (refusing) {
        throw new Refused("wrong SPI version");
      }
      assertThat(artifact == null ? "" : artifact.getHash()).isEqualTo(requested.artifactHash());
      return new UnusedFactory();
    }

    @Override
    public void verifyJar(String hash, List<SwapRequest> requests) throws Refused {
      if (refusing) {
        throw new Refused("unsigned jar");
      }
    }

    @Override
    public Optional<Grant> authorize(SwapRequest request) throws Refused {
      if (refusing) {
        throw new Refused("unsigned");
      }
      return Optional.empty();
    }

    @Override
    public void onLoaded(ModuleSpec loaded, ModuleFactory factory) {
      results.add("loaded");
    }

    @Override
    public void onLoadFailed(ModuleSpec failed, String reason) {
      results.add(reason);
    }

    @Override
    public void onAuthorized(String swapId) {
      results.add("authorized");
    }

    @Override
    public void onAuthorizationFailed(String swapId, String reason, boolean expired) {
      results.add(reason);
    }
  }

  private record Client(ModuleLibrary library, Listener<ModuleLibrary.Results> listener)
      implements ProtocolModule {
    static Client create(ModuleContext context, ModuleLibrary.Results results) {
      return new Client(
          context.require(ModuleLibrary.SERVICE), context.listen(ModuleLibrary.SERVICE, results));
    }
  }

  private record UnusedFactory() implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      throw new AssertionError("the library runs no module code");
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      throw new AssertionError("the library runs no module code");
    }
  }

  private Artifact createJar() {
    byte[] bytes = new byte[Spool.CHUNK_BYTES + 1000];
    network.random.nextBytes(bytes);
    return new Artifact(bytes);
  }

  private void addMembers(int count) {
    for (int i = 0; i < count; i++) {
      TestMember added = new TestMember();
      added.member.moduleLoader = added;
      members.add(added);
    }
  }

  private SwapProposal createProposal() {
    return new SwapProposal(
        "id", SwapRequest.Mode.SWAP, List.of(spec), "", "operator", 1, SwapProposal.UNSIGNED);
  }

  private void notifyState(boolean swapPending, List<ModuleSpec> rollbackModules) {
    List<Peer> voters = members.stream().map(it -> it.member.self).toList();
    Deployment initial = GroupState.found(voters.get(0), FakeMember.CONFIG.modules()).deployment();
    Deployment deployment =
        new Deployment(
            initial.lastModuleId(),
            initial.installations(),
            initial.foundingModules(),
            rollbackModules,
            List.of(),
            Optional.of(new PendingSwap(createProposal(), List.of(spec), List.of(), 0))
                .filter(_ -> swapPending),
            initial.history(),
            0,
            0,
            List.of());
    GroupState state = FakeNetwork.createState(voters, List.of(), deployment);
    members.forEach(it -> it.member.notifyState(state));
  }

  /** The first member is the initiator. */
  private void startSwap() {
    members.getFirst().library.pinJars(SwapRequest.of(spec).withId("id").withArtifacts(jar));
    notifyState(true, List.of());
  }

  private List<String> loadOnLiveMembers(ModuleSpec requested) {
    List<TestMember> live = members.stream().filter(it -> !it.member.crashed).toList();
    live.forEach(it -> it.results.clear());
    live.forEach(it -> it.requestLoad(requested));
    live.forEach(it -> network.runUntil(() -> !it.results.isEmpty()));
    return live.stream().flatMap(it -> it.results.stream()).toList();
  }

  @Test
  void treeReaches400MembersInAFewRoundTripsWithBoundedUpload() {
    addMembers(400);
    startSwap();

    assertThat(loadOnLiveMembers(spec)).hasSize(400).containsOnly("loaded");
    assertThat(network.getNanos()).isLessThan(10 * FakeNetwork.DELAY_NANOS);
    assertThat(members)
        .map(it -> it.member.getCounter("transfer_bytes_sent"))
        .allMatch(sent -> sent <= (long) PreparationOrder.FAN_OUT * (Spool.CHUNK_BYTES + 1000));
  }

  @Test
  void treeEntersEachHostOnce() {
    List<Peer> voters =
        IntStream.range(0, 400)
            .mapToObj(index -> new Peer(index + 1, "m" + index, "host" + index / 10, ""))
            .toList();
    Roles roles = new Roles(voters.subList(0, 1), List.of());
    Peer initiator = voters.get(97);

    List<Peer> remoteFetchers = new ArrayList<>(voters);
    remoteFetchers.remove(initiator);
    remoteFetchers.removeIf(
        it ->
            PreparationOrder.findParent(new Roster(it, voters, List.of(), roles), initiator)
                .host()
                .equals(it.host()));

    assertThat(remoteFetchers).map(Peer::host).hasSize(39).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10, 50})
  void membersOfAHostStartOneAfterAnotherAndAfterTheirParents(int membersPerHost) {
    List<Peer> voters =
        IntStream.range(0, 100)
            .mapToObj(
                index -> new Peer(index + 1, "m" + index, "host" + index / membersPerHost, ""))
            .toList();
    Roles roles = new Roles(voters.subList(0, 1), List.of());
    Peer initiator = voters.get(57);
    Function<Peer, Roster> createRoster = self -> new Roster(self, voters, List.of(), roles);
    Function<Peer, Long> computeDelay =
        member -> PreparationOrder.computeDelayNanos(createRoster.apply(member), initiator.id());

    assertThat(computeDelay.apply(initiator)).isZero();
    assertThat(voters.subList(0, membersPerHost))
        .map(computeDelay)
        .contains(0L)
        .doesNotHaveDuplicates()
        .allMatch(nanos -> nanos <= PendingSwap.MAX_PREPARATION_DELAY_NANOS);
    for (Peer member : voters) {
      if (!member.equals(initiator)) {
        Peer parent = PreparationOrder.findParent(createRoster.apply(member), initiator);
        assertThat(computeDelay.apply(parent)).isLessThanOrEqualTo(computeDelay.apply(member));
      }
    }
  }

  @Test
  void membersBelowCrashedRelaysFetchElsewhere() {
    addMembers(80);
    network.faultProbability = 0.05;
    members.reversed().subList(0, PreparationOrder.FAN_OUT).forEach(it -> it.member.crashed = true);
    startSwap();

    assertThat(loadOnLiveMembers(spec))
        .hasSize(80 - PreparationOrder.FAN_OUT)
        .containsOnly("loaded");
  }

  @Test
  void jarArrivesAlthoughAChunkTakesASecond() {
    addMembers(2);
    network.bulkBytesPerSecond = Spool.CHUNK_BYTES;
    startSwap();

    assertThat(loadOnLiveMembers(spec)).containsExactly("loaded", "loaded");
  }

  @Test
  void joinerFetchesARetainedJarAfterTheInitiatorCrashed() {
    addMembers(3);
    startSwap();
    loadOnLiveMembers(spec);
    members.getFirst().member.crashed = true;
    addMembers(1);
    notifyState(false, List.of(spec));

    assertThat(loadOnLiveMembers(spec)).containsExactly("loaded", "loaded", "loaded");
  }

  @Test
  void joinerKeepsFetchingWhileItsSourcesAreUnreachable() {
    addMembers(2);
    startSwap();
    network.runFor(Duration.ofSeconds(1));
    members.forEach(it -> it.member.crashed = true);
    addMembers(1);
    notifyState(false, List.of(spec));

    network.schedule(
        2 * JarStore.FETCH_TIMEOUT_NANOS, () -> members.getFirst().member.crashed = false);

    assertThat(loadOnLiveMembers(spec)).containsExactly("loaded");
  }

  @Test
  void jarThatNobodyHoldsFailsWithThatCause() {
    addMembers(4);
    members.getFirst().member.crashed = true;
    startSwap();

    assertThat(loadOnLiveMembers(spec))
        .hasSize(3)
        .allMatch(it -> it.contains("no member supplied"));
    assertThat(network.getNanos())
        .isBetween(JarStore.FETCH_TIMEOUT_NANOS, JarStore.FETCH_TIMEOUT_NANOS + SECONDS.toNanos(1));
  }

  @Test
  void factoryIsCachedOnlyWhileItIsRetainedOrPinned() {
    addMembers(1);
    TestMember initiator = members.getFirst();
    startSwap();
    loadOnLiveMembers(spec);
    notifyState(false, List.of());
    assertThat(loadOnLiveMembers(spec.withParameters(Map.of("x", "1")))).containsExactly("loaded");
    assertThat(initiator.loadCount).isEqualTo(1);

    initiator.library.unpinJars("id");
    assertThat(loadOnLiveMembers(spec)).singleElement().asString().contains("no member can supply");
  }

  @Test
  void jarOfAPendingSwapIsNotLoadedWithoutASignature() {
    addMembers(1);
    members.getFirst().refusing = true;
    startSwap();

    assertThat(loadOnLiveMembers(spec)).containsExactly("unsigned jar");
    assertThat(members.getFirst().loadCount).isZero();
  }

  @Test
  void refusalsAreReportedAndNotCached() {
    addMembers(1);
    TestMember only = members.getFirst();
    ModuleSpec builtIn = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer");
    only.refusing = true;
    assertThat(loadOnLiveMembers(builtIn)).containsExactly("wrong SPI version");
    only.client.library().authorize(createProposal(), only.client.listener());
    only.member.schedule(0, () -> {});
    network.runFor(Duration.ofSeconds(1));
    assertThat(only.results).endsWith("unsigned");

    only.refusing = false;
    assertThat(loadOnLiveMembers(builtIn)).containsExactly("loaded");
  }
}
