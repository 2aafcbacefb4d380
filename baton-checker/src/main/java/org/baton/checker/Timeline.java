package org.baton.checker;

import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.api.Termination;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.ViewInstalled;

/** The course of a run, derived from its histories and its fault log. */
public final class Timeline {
  /** A view is in force this long before any application is told of it, at most. */
  private static final long VIEW_DELIVERY_NANOS = SECOND;

  /** No fault causes an eviction sooner than a tolerated pause ends. */
  private static final long MIN_EVICTION_DELAY_NANOS = SECOND;

  private final FaultLog log;
  private final long clockErrorNanos;
  private final boolean allowsSeveralArchives;
  private final Generations generations;
  private final List<Incarnation> members = new ArrayList<>();
  private final Map<Long, Incarnation> membersById = new HashMap<>();
  private final NavigableMap<Long, GroupView> views = new TreeMap<>();
  private final NavigableMap<Long, GroupView> viewsByTime = new TreeMap<>();
  private final Map<Long, GroupView> admissions = new HashMap<>();
  private final Map<Long, GroupView> removals = new HashMap<>();
  private final Map<Incarnation, List<TimeSpan>> outages = new ConcurrentHashMap<>();
  private final Connectivity connectivity;
  private final Transitions transitions;
  private final NavigableSet<Long> stepTimes = new TreeSet<>();
  private final Set<Incarnation> survivors = new LinkedHashSet<>();
  private final Set<Incarnation> minorityMembers = new HashSet<>();

  /** Creates the timeline of a memory-only run on one clock. */
  public Timeline(List<History> histories, FaultLog log) {
    this(histories, log, 0, false);
  }

  /**
   * @param clockErrorNanos bounds the difference between the clocks of any two histories
   * @param allowsSeveralArchives the group has an archive, and {@code archiveMembers} is not 1
   */
  public Timeline(
      List<History> recordedHistories,
      FaultLog log,
      long clockErrorNanos,
      boolean allowsSeveralArchives) {
    List<History> histories = RevertedGenerations.removeEvents(recordedHistories);
    this.allowsSeveralArchives = allowsSeveralArchives;
    this.log = log;
    this.clockErrorNanos = clockErrorNanos;
    generations = new Generations(histories);
    boolean hasRestarts =
        !generations.getRestarts().isEmpty()
            || histories.stream()
                .flatMap(history -> history.findFirst(HistoryEvent.Terminated.class).stream())
                .anyMatch(e -> e.termination().cause() == Termination.Cause.RESTARTED);
    List<History> ordered =
        histories.stream()
            .sorted(
                Comparator.comparingInt(History::getMemberIndex)
                    .thenComparingLong(History::getStartNanos))
            .toList();
    for (int i = 0; i < ordered.size(); i++) {
      History history = ordered.get(i);
      boolean isReplaced =
          i + 1 < ordered.size() && ordered.get(i + 1).getMemberIndex() == history.getMemberIndex();
      members.add(
          new Incarnation(
              history, isReplaced ? ordered.get(i + 1).getStartNanos() : NEVER, log, hasRestarts));
      membersById.putIfAbsent(history.getId(), members.getLast());
    }
    collectViews();
    connectivity = new Connectivity(log, membersById);
    transitions = new Transitions(members, admissions, removals);
    collectStepTimes();
    for (Incarnation member : members) {
      if (endsAsRunningMember(member)) {
        (TimeSpan.anyContains(getOutages(member), log.endNanos()) ? minorityMembers : survivors)
            .add(member);
      }
    }
  }

  private void collectViews() {
    Map<Long, Map.Entry<Incarnation, ViewInstalled>> firstInstallations = new TreeMap<>();
    for (Incarnation member : members) {
      for (ViewInstalled view : member.getViews()) {
        if (view.timeNanos() <= log.endNanos()) {
          firstInstallations.merge(
              view.viewId(),
              Map.entry(member, view),
              (a, b) -> a.getValue().timeNanos() <= b.getValue().timeNanos() ? a : b);
        }
      }
    }
    Set<Long> previousIds = Set.of();
    for (var first : firstInstallations.values()) {
      ViewInstalled event = first.getValue();
      GroupView view =
          new GroupView(
              event.viewId(), Set.copyOf(event.memberIds()), event.timeNanos(), first.getKey());
      views.put(view.id(), view);
      viewsByTime.put(view.timeNanos(), view);
      view.memberIds().forEach(id -> admissions.putIfAbsent(id, view));
      previousIds.stream()
          .filter(id -> !view.memberIds().contains(id))
          .forEach(id -> removals.putIfAbsent(id, view));
      previousIds = view.memberIds();
    }
  }

  private void collectStepTimes() {
    stepTimes.addAll(connectivity.getChangeTimes());
    if (!stepTimes.isEmpty()) {
      long firstFaultNanos = stepTimes.first();
      stepTimes.addAll(transitions.listChangeTimes(firstFaultNanos));
      viewsByTime
          .tailMap(firstFaultNanos)
          .keySet()
          .forEach(
              viewNanos -> stepTimes.addAll(List.of(viewNanos - VIEW_DELIVERY_NANOS, viewNanos)));
    }
  }

  private boolean endsAsRunningMember(Incarnation member) {
    long lastNanos = log.endNanos();
    return member.getStopNanos() > lastNanos
        && findAdmission(member).isPresent()
        && findRemoval(member).isEmpty()
        && !TimeSpan.anyContains(member.getPauses(), lastNanos)
        && !TimeSpan.anyContains(member.getSlowSpans(), lastNanos);
  }

  boolean allowsSeveralArchives() {
    return allowsSeveralArchives;
  }

  long getClockErrorNanos() {
    return clockErrorNanos;
  }

  /** Tells whether {@code member} finished its history in the view, but without a majority. */
  boolean endsInMinority(Incarnation member) {
    return minorityMembers.contains(member)
        && member.getHistory().findFirst(HistoryEvent.Finished.class).isPresent();
  }

  Generations getGenerations() {
    return generations;
  }

  /** Returns the last view of {@code generation}, or of the latest one before it. */
  Optional<GroupView> findLastView(long generation) {
    return views.descendingMap().values().stream()
        .filter(view -> view.getGeneration() <= generation)
        .findFirst();
  }

  public FaultLog getFaultLog() {
    return log;
  }

  public List<Incarnation> getMembers() {
    return Collections.unmodifiableList(members);
  }

  /** Returns the members that end the run in the view, running, and with a majority. */
  public Set<Incarnation> getSurvivors() {
    return Collections.unmodifiableSet(survivors);
  }

  public Optional<Incarnation> findMember(long id) {
    return Optional.ofNullable(membersById.get(id));
  }

  /** Returns the last incarnation of {@code memberIndex} that started by {@code timeNanos}. */
  public Optional<Incarnation> findMemberAt(int memberIndex, long timeNanos) {
    return members.reversed().stream()
        .filter(
            m -> m.getMemberIndex() == memberIndex && m.getHistory().getStartNanos() <= timeNanos)
        .findFirst();
  }

  /** Returns all views by id. */
  public NavigableMap<Long, GroupView> getViews() {
    return Collections.unmodifiableNavigableMap(views);
  }

  public Optional<GroupView> findViewAt(long timeNanos) {
    return Optional.ofNullable(viewsByTime.floorEntry(timeNanos)).map(Map.Entry::getValue);
  }

  /** Returns the first view that contains {@code member}. */
  public Optional<GroupView> findAdmission(Incarnation member) {
    return Optional.ofNullable(admissions.get(member.getId()));
  }

  /** Returns the view that removed {@code member}. */
  public Optional<GroupView> findRemoval(Incarnation member) {
    return Optional.ofNullable(removals.get(member.getId()));
  }

  /** Returns the view that removed {@code member} while it ran and had not asked to leave. */
  public Optional<GroupView> findEviction(Incarnation member) {
    // An evicted member can learn of the view before any application does.
    long endNanos =
        member.terminatedWith(Termination.Cause.EVICTED)
                && member.getStopNanos() < member.getKillNanos()
            ? NEVER
            : member.getStopNanos();
    return findRemoval(member)
        .filter(view -> view.getGeneration() == member.getGeneration())
        .filter(view -> view.timeNanos() < Math.min(endNanos, member.getLeaveNanos()));
  }

  public List<TimeSpan> getPartitionSpans() {
    return connectivity.getPartitionSpans();
  }

  /**
   * Returns the spans in which no progress can be demanded of {@code member}: it had no two-way
   * links to a majority of the last announced view, or of a view that may have been about to be
   * announced.
   */
  public List<TimeSpan> getOutages(Incarnation member) {
    return outages.computeIfAbsent(
        member,
        _ ->
            TimeSpan.merge(
                listSteps(member).stream()
                    .filter(step -> mayLackMajority(member, step.startNanos()))
                    .toList(),
                0));
  }

  boolean mayBeUnannouncedVoter(Incarnation joiner, long timeNanos) {
    return transitions.listJoiners(timeNanos).contains(joiner.getId());
  }

  private boolean mayLackMajority(Incarnation member, long timeNanos) {
    return findViewAt(timeNanos)
        .flatMap(
            view ->
                view.getGeneration() > member.getGeneration()
                    ? findLastView(member.getGeneration())
                    : Optional.of(view))
        .filter(
            view ->
                connectivity.mayLackMajority(
                    member,
                    view,
                    transitions.listJoiners(timeNanos),
                    transitions.listLeavers(timeNanos),
                    timeNanos))
        .isPresent();
  }

  /**
   * Returns spans over which all the members that {@code member} heard at any time are a minority
   * of every view that it may have been in. Votes accumulate, so a minority at each instant is too
   * weak.
   */
  List<TimeSpan> findCertainOutages(Incarnation member) {
    List<TimeSpan> spans = new ArrayList<>();
    Set<Long> heard = new HashSet<>();
    for (TimeSpan step : listSteps(member)) {
      long timeNanos = step.startNanos();
      if (!TimeSpan.anyContains(getOutages(member), timeNanos)) {
        continue;
      }
      List<GroupView> candidates = listCandidateViews(member, timeNanos);
      Set<Long> audible = new HashSet<>();
      candidates.forEach(view -> audible.addAll(connectivity.findAudible(member, view, timeNanos)));
      if (candidates.isEmpty() || candidates.stream().anyMatch(view -> view.isMajority(audible))) {
        continue;
      }
      heard.addAll(audible);
      if (!spans.isEmpty()
          && spans.getLast().endNanos() == timeNanos
          && !connectivity.endsPartition(timeNanos)
          && candidates.stream().noneMatch(view -> view.isMajority(heard))) {
        spans.add(new TimeSpan(spans.removeLast().startNanos(), step.endNanos()));
      } else {
        spans.add(step);
        heard.retainAll(audible);
      }
    }
    return spans;
  }

  /** Returns the last view that {@code member} installed, and the later ones that contain it. */
  private List<GroupView> listCandidateViews(Incarnation member, long timeNanos) {
    long ownId = member.getViewIdAt(timeNanos);
    long latestId =
        Math.max(
            findViewAt(timeNanos + VIEW_DELIVERY_NANOS).map(GroupView::id).orElse(ownId),
            findQueuedViewId(member, timeNanos));
    return views.subMap(ownId, true, Math.max(ownId, latestId), true).values().stream()
        .filter(view -> view.contains(member))
        .toList();
  }

  /**
   * Returns the last view that a slowed callback may have kept in the delivery queue of {@code
   * member}, or 0. Only a view that this member was the first to install can be hidden that way,
   * and only if the member has heard a majority since the cause of each of the view's removals.
   */
  private long findQueuedViewId(Incarnation member, long timeNanos) {
    return member.getSlowSpans().stream()
        .filter(slow -> slow.contains(timeNanos))
        .map(
            slow ->
                viewsByTime.subMap(
                    timeNanos,
                    true,
                    findResumeTime(member, slow.endNanos()) + VIEW_DELIVERY_NANOS,
                    true))
        .flatMap(queued -> queued.values().stream())
        .filter(view -> view.installer().equals(member))
        .filter(view -> mayBeDecidedBy(view, timeNanos))
        .mapToLong(GroupView::id)
        .max()
        .orElse(0);
  }

  /**
   * Returns the end of the pause of {@code member} that contains {@code timeNanos}, or that time.
   */
  private static long findResumeTime(Incarnation member, long timeNanos) {
    return member.getPauses().stream()
        .filter(pause -> pause.contains(timeNanos))
        .mapToLong(TimeSpan::endNanos)
        .max()
        .orElse(timeNanos);
  }

  private boolean mayBeDecidedBy(GroupView view, long timeNanos) {
    Map.Entry<Long, GroupView> previous = views.lowerEntry(view.id());
    long causeNanos =
        members.stream()
            .filter(member -> findRemoval(member).filter(view::equals).isPresent())
            .mapToLong(
                member ->
                    findEviction(member).isPresent()
                        ? findFirstEvictionTime(member)
                        : Math.min(member.getStopNanos(), member.getLeaveNanos()))
            .max()
            .orElse(Long.MIN_VALUE);
    return previous != null
        && causeNanos <= timeNanos
        && causeNanos
            < findOutageStart(view.installer(), previous.getValue(), timeNanos).orElse(NEVER);
  }

  /** Returns the earliest time at which a logged fault could have evicted {@code member}. */
  private long findFirstEvictionTime(Incarnation member) {
    List<TimeSpan> faults = new ArrayList<>(member.getImpairments());
    faults.addAll(getPartitionSpans());
    members.forEach(other -> faults.addAll(other.getDegradedSpans()));
    long startNanos = member.getHistory().getStartNanos();
    return faults.stream()
        .filter(fault -> fault.endNanos() > startNanos)
        .mapToLong(fault -> Math.max(fault.startNanos(), startNanos) + MIN_EVICTION_DELAY_NANOS)
        .reduce(NEVER, Math::min);
  }

  /** Returns since when {@code member} has heard only a minority of {@code view}, if that is so. */
  OptionalLong findOutageStart(Incarnation member, GroupView view, long timeNanos) {
    OptionalLong startNanos = OptionalLong.empty();
    Set<Long> heard = new HashSet<>();
    for (long changeNanos :
        connectivity.getChangeTimes().headSet(timeNanos, true).descendingSet()) {
      heard.addAll(connectivity.findAudible(member, view, changeNanos));
      if (view.isMajority(heard)) {
        break;
      }
      startNanos = OptionalLong.of(changeNanos);
      if (connectivity.endsPartition(changeNanos)) {
        break;
      }
    }
    return startNanos;
  }

  /** Divides the life of {@code member} into spans without any change. */
  private List<TimeSpan> listSteps(Incarnation member) {
    long startNanos = member.getHistory().getStartNanos();
    if (stepTimes.isEmpty() || member.getStopNanos() <= startNanos) {
      return List.of();
    }
    List<TimeSpan> steps = new ArrayList<>();
    for (long timeNanos : stepTimes.subSet(startNanos, false, member.getStopNanos(), false)) {
      steps.add(new TimeSpan(startNanos, timeNanos));
      startNanos = timeNanos;
    }
    steps.add(new TimeSpan(startNanos, member.getStopNanos()));
    return steps;
  }

  /** Formats a time as seconds from the start of the run. */
  public String formatTime(long timeNanos) {
    return timeNanos >= NEVER
        ? "never"
        : String.format(Locale.ROOT, "%.3f s", (timeNanos - log.startNanos()) / 1e9);
  }

  String formatMember(long id) {
    return findMember(id)
        .map(Incarnation::toString)
        .orElse("the member with id " + Long.toHexString(id));
  }
}
