package org.baton.simulator.cluster;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.api.Application;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.api.Termination;
import org.baton.core.assembly.StackMember;
import org.baton.core.member.join.StartMode;
import org.baton.core.state.Membership;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.NodeDisk;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.simulator.platform.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/**
 * Another group with the cluster's name and settings, on the same network. It can take the address
 * of a stopped member. No history is recorded for it, so any effect on the cluster is a violation.
 */
public final class SecondGroup {
  private static final int MEMBER_COUNT = 3;

  /** Leaves indexes for the cluster's joiners. */
  private static final int INDEX_OFFSET = 64;

  private static final long SEND_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long REJOIN_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private record Incarnation(
      StackMember member, SimulatedProcess process, MemberConfig config, @Nullable NodeDisk disk) {}

  private final Cluster cluster;
  private final SeededRandom random;
  private final int firstIndex;
  private final Map<Integer, Incarnation> membersByIndex = new TreeMap<>();
  private final List<StackMember> incarnations = new ArrayList<>();
  private double misdirectedShare;

  SecondGroup(Cluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getWorld().splitRandom();
    this.firstIndex = cluster.getMembers().size() + INDEX_OFFSET;
  }

  /** Founds the group, and starts its other members. */
  public void foundGroup() {
    startMember(firstIndex, createConfig(firstIndex, List.of()), createDisk(), StartMode.FOUND);
    IntStream.range(firstIndex + 1, firstIndex + MEMBER_COUNT).forEach(this::joinAt);
    sendMessages();
  }

  /** Starts a generation of the cluster's own group, by force, on a copy of one directory. */
  public void forceGeneration(SimulatedDisk files) {
    StackMember founder = startFromCopy(firstIndex, files);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.await(founder.forceRestart());
    IntStream.range(firstIndex + 1, firstIndex + MEMBER_COUNT).forEach(this::joinAt);
    sendMessages();
  }

  /** Restarts the cluster's own group from {@code backups} of its three directories. */
  public void restartFromBackups(List<SimulatedDisk> backups) {
    IntStream.range(0, MEMBER_COUNT)
        .forEach(offset -> startFromCopy(firstIndex + offset, backups.get(offset)));
    sendMessages();
  }

  /** Only {@link #misdirectFrames} connects such a member with the cluster. */
  private StackMember startFromCopy(int nodeIndex, SimulatedDisk files) {
    cluster.getWorld().getNetwork().block((from, to) -> (from < firstIndex) != (to < firstIndex));
    NodeDisk disk = new NodeDisk(cluster.getWorld());
    disk.replaceFiles(files);
    return startMember(nodeIndex, createConfig(nodeIndex, listSeeds()), disk, StartMode.JOIN);
  }

  /** Starts a member with an empty directory at an address that nobody uses. */
  public void joinAt(int nodeIndex) {
    startMember(nodeIndex, createConfig(nodeIndex, listSeeds()), createDisk(), StartMode.JOIN);
  }

  /** Crashes the member at the address, if there is one. */
  public void vacateAddress(int nodeIndex) {
    Optional.ofNullable(membersByIndex.remove(nodeIndex)).ifPresent(SecondGroup::crashMember);
  }

  /** Crashes all members, and starts them again from their directories. */
  public void restartMembers() {
    List<Incarnation> stopped = List.copyOf(membersByIndex.values());
    stopped.forEach(SecondGroup::crashMember);
    cluster.schedule(REJOIN_DELAY_NANOS, () -> stopped.forEach(this::rejoin));
  }

  /**
   * Also delivers {@code share} of the frames of each group's current members to a member of the
   * other, as if both had admitted it. The frames of joins and restarts have their own rules.
   */
  public void misdirectFrames(double share) {
    misdirectedShare = share;
    listClusterProcesses()
        .forEach(it -> it.setFrameObserver(frame -> misdirectFrame(frame, this::listOwnProcesses)));
  }

  public void stopMembers() {
    List.copyOf(membersByIndex.keySet()).forEach(this::vacateAddress);
  }

  /** Returns the addresses that only this group uses. */
  public List<String> listSeeds() {
    return IntStream.range(firstIndex, firstIndex + MEMBER_COUNT)
        .mapToObj(SimulatedNetwork::getAddress)
        .toList();
  }

  /** Returns the nodes whose addresses this group has taken from the cluster. */
  public List<Integer> listSharedIndexes() {
    return membersByIndex.keySet().stream().filter(index -> index < firstIndex).toList();
  }

  public int countIncarnations() {
    return incarnations.size();
  }

  public long countJoinedMembers() {
    return membersByIndex.values().stream()
        .filter(it -> it.process().isListening() && it.member().whenJoined().isDone())
        .count();
  }

  /** Returns the ids of all members that this group has admitted. */
  public Set<Long> collectAdmittedIds() {
    return incarnations.stream()
        .flatMap(member -> member.findDurableState().stream())
        .flatMap(state -> listAdmitted(state.membership()).stream())
        .map(Peer::id)
        .collect(Collectors.toSet());
  }

  /** Reports each member that one group has started and the other has admitted. */
  public void checkSeparation() {
    Set<Long> admittedIds = collectAdmittedIds();
    Set<Peer> clusterMembers =
        cluster.getIncarnations().stream()
            .flatMap(member -> member.findDurableState().stream())
            .flatMap(state -> listAdmitted(state.membership()).stream())
            .collect(Collectors.toSet());
    cluster.getIncarnations().stream()
        .filter(member -> admittedIds.contains(member.getSelf().id()))
        .forEach(it -> cluster.reportViolation("one_group", "the second group admitted " + it));
    incarnations.stream()
        .map(StackMember::getSelf)
        .filter(clusterMembers::contains)
        .forEach(it -> cluster.reportViolation("one_group", it + " left the second group"));
  }

  private static List<Peer> listAdmitted(Membership membership) {
    List<Peer> admitted = new ArrayList<>(membership.listMembers());
    membership.departures().forEach(departure -> admitted.add(departure.member()));
    return admitted;
  }

  private MemberConfig createConfig(int nodeIndex, List<String> seeds) {
    return cluster.getSettings().createConfig(nodeIndex, seeds);
  }

  private @Nullable NodeDisk createDisk() {
    return cluster.getSettings().archive().map(_ -> new NodeDisk(cluster.getWorld())).orElse(null);
  }

  private StackMember startMember(
      int nodeIndex, MemberConfig config, @Nullable NodeDisk disk, StartMode mode) {
    long id = random.getGenerator().nextLong() | 1;
    Peer self = new Peer(id, config.name(), "other" + nodeIndex, config.advertisedAddress());
    var process =
        new SimulatedProcess(
            cluster.getWorld(),
            nodeIndex,
            self,
            cluster.getRelease(nodeIndex),
            cluster.getCatalog(),
            disk);
    StackMember member = StackMember.start(self, config, new Rejoiner(self), process, mode);
    process.setFrameObserver(frame -> misdirectFrame(frame, this::listClusterProcesses));
    process.start(member);
    membersByIndex.put(nodeIndex, new Incarnation(member, process, config, disk));
    incarnations.add(member);
    cluster.print(self, "starts in the second group");
    return member;
  }

  private static void crashMember(Incarnation incarnation) {
    if (incarnation.process().isListening()) {
      incarnation.process().crash(false);
      incarnation.member().close();
    }
  }

  private void rejoin(Incarnation previous) {
    int nodeIndex = previous.process().getNodeIndex();
    if (previous.equals(membersByIndex.get(nodeIndex))) {
      MemberConfig config = previous.config().createRejoinConfig(previous.member());
      startMember(nodeIndex, config, previous.disk(), StartMode.JOIN);
    }
  }

  private void sendMessages() {
    membersByIndex.values().stream()
        .filter(it -> it.process().isListening())
        .forEach(it -> it.member().offer(ByteBuffer.allocate(Long.BYTES)));
    if (!membersByIndex.isEmpty()) {
      cluster.schedule(SEND_INTERVAL_NANOS, this::sendMessages);
    }
  }

  /** A process that knows no group yet would be right to believe the frame. */
  private void misdirectFrame(Frame frame, Supplier<List<SimulatedProcess>> targets) {
    int channelId = -ByteBuffer.wrap(frame.header()).getShort(Long.BYTES);
    if (channelId == ChannelIds.ADMISSION
        || channelId == ChannelIds.RESTART
        || frame.source().getGroupTag().groupId() == 0
        || !random.nextBoolean(misdirectedShare)) {
      return;
    }
    random.sample(targets.get(), 1).stream()
        .filter(target -> target.isListening() && target.getGroupTag().groupId() != 0)
        .forEach(target -> cluster.schedule(0, () -> target.receive(frame)));
  }

  private List<SimulatedProcess> listOwnProcesses() {
    return membersByIndex.values().stream().map(Incarnation::process).toList();
  }

  private List<SimulatedProcess> listClusterProcesses() {
    return cluster.listActive().stream().map(SimulatedMember::getProcess).toList();
  }

  /**
   * Has an empty state, so that neither group refuses the other's members for their application.
   */
  private final class Rejoiner implements Application {
    private final Peer self;

    Rejoiner(Peer self) {
      this.self = self;
    }

    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      return _ -> {};
    }

    @Override
    public void restore(long index, InputStream snapshot) {}

    @Override
    public void onTerminated(Termination termination) {
      membersByIndex.values().stream()
          .filter(it -> it.member().getSelf().equals(self) && termination.shouldRejoin())
          .forEach(it -> cluster.schedule(REJOIN_DELAY_NANOS, () -> rejoin(it)));
    }
  }
}
