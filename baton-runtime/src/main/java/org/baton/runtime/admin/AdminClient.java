package org.baton.runtime.admin;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.baton.api.Credentials;
import org.baton.api.Departure;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleDescription;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.state.Setting;
import org.baton.core.state.UpgradeStatus;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.transport.AdminConnection;
import org.slf4j.LoggerFactory;

/** Sends an operator's requests to a group, through whichever member answers. Not thread-safe. */
public final class AdminClient {
  /** A member that is silent for this long is skipped. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_REPORTED_CAUSES = 5;

  private final String group;
  private final Optional<Credentials> credentials;

  /** The configured addresses and those of every view seen, in the order to try them. */
  private final LinkedHashSet<String> addresses;

  /** Where members have answered. Through a tunnel, that is not their advertised address. */
  private final Map<Peer, String> workingAddresses = new HashMap<>();

  /** A subscription to the messages that one member orders. */
  public static final class MessageStream implements AutoCloseable {
    private final AdminConnection connection;

    private MessageStream(AdminConnection connection) {
      this.connection = connection;
    }

    /** Blocks for the next reply, which may be empty. */
    public List<MessageTap.Batch> receiveBatches() throws IOException {
      return castReply(receiveReply(connection), AdminMessage.Messages.class).batches();
    }

    @Override
    public void close() {
      connection.close();
    }
  }

  /** The group refused the request, and nothing changed. */
  public static final class RefusedException extends IOException {
    RefusedException(String reason) {
      super(reason);
    }
  }

  /** No member gave the reply. The message names the causes and their addresses. */
  public static final class UnavailableException extends Exception {
    private static final long serialVersionUID = 1;

    UnavailableException(Map<String, String> failures) {
      super(describeFailures(failures));
    }

    /** Names each cause once, because most causes are the same for every member. */
    private static String describeFailures(Map<String, String> failures) {
      Map<String, List<String>> addressesByCause = new LinkedHashMap<>();
      failures.forEach(
          (address, failure) -> {
            String cause = failure.replace("cannot connect to " + address + ": ", "");
            addressesByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(address);
          });
      return addressesByCause.entrySet().stream()
          .limit(MAX_REPORTED_CAUSES)
          .map(entry -> abbreviateAddresses(entry.getValue()) + ": " + entry.getKey())
          .collect(Collectors.joining("; "));
    }

    private static String abbreviateAddresses(List<String> addresses) {
      int otherCount = addresses.size() - 1;
      return addresses.getFirst() + (otherCount == 0 ? "" : " and " + otherCount + " more");
    }
  }

  /** {@code credentials} are an operator's, or empty for a group with security disabled. */
  public AdminClient(List<String> addresses, String group, Optional<Credentials> credentials) {
    this.addresses = new LinkedHashSet<>(addresses);
    this.group = group;
    this.credentials = credentials;
  }

  /**
   * Initializes in the background what a connection needs (journal/decisions/command-startup.md).
   */
  public static void preloadLibraries() {
    Thread.ofPlatform().daemon().start(AdminClient::precomputeCurveTables);
    // SLF4J prints a warning if one thread logs while another initializes it.
    var _ = LoggerFactory.getILoggerFactory();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              OpenSsl.isAvailable();
              Epoll.isAvailable();
              Codec.of(AdminMessage.class);
            });
  }

  /** The JDK builds the tables of P-256 at their first use, which takes 0.1 s. */
  private static void precomputeCurveTables() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      generator.generateKeyPair();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Returns the report of a member that has a majority, or else of the first that waits for a
   * restart, or else of the first that answers.
   */
  public MemberReport getStatus() throws UnavailableException {
    Map<String, String> failures = new LinkedHashMap<>();
    List<MemberReport> minorityReports = new ArrayList<>();
    // Only the addresses known so far: a minority's view can list hundreds of unreachable members.
    for (String address : List.copyOf(addresses)) {
      try (AdminConnection connection = sendRequest(address, new AdminMessage.GetStatus())) {
        MemberReport report =
            awaitReply(connection, AdminMessage.Status.class, REPLY_TIMEOUT).report();
        workingAddresses.put(report.member(), address);
        report.status().view().members().forEach(peer -> addresses.add(peer.address()));
        if (report.status().hasMajority()) {
          addresses.addFirst(address);
          return report;
        }
        minorityReports.add(report);
      } catch (IOException e) {
        failures.put(address, describeFailure(e));
      }
    }
    return minorityReports.stream()
        .min(Comparator.comparing(report -> report.status().archive().pendingRestart().isEmpty()))
        .orElseThrow(() -> new UnavailableException(failures));
  }

  /** Returns the report of exactly this member. */
  public MemberReport getStatus(Peer member) throws IOException {
    try (AdminConnection connection = sendRequest(member.address(), new AdminMessage.GetStatus())) {
      return awaitReply(connection, AdminMessage.Status.class, REPLY_TIMEOUT).report();
    }
  }

  /** Returns the modules on the class path of a member. */
  public List<ModuleDescription> listModules() throws UnavailableException {
    Map<String, String> failures = new LinkedHashMap<>();
    for (String address : addresses) {
      try (AdminConnection connection = sendRequest(address, new AdminMessage.ListModules())) {
        return castReply(receiveReply(connection), AdminMessage.Modules.class).modules();
      } catch (IOException e) {
        failures.put(address, describeFailure(e));
      }
    }
    throw new UnavailableException(failures);
  }

  /**
   * Submits {@code request} and waits for its final record. If the contacted member fails, submits
   * it to the next one; the group runs an id only once. Call {@link #getStatus} first to learn the
   * addresses of all members.
   *
   * @throws UnavailableException if {@code timeout} elapses; the swap may still take effect
   */
  public SwapRecord swap(SwapRequest request, Duration timeout, Consumer<SwapProgress> listener)
      throws UnavailableException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    byte[] message = AdminMessage.CODEC.encode(AdminMessage.Swap.of(request));
    Map<String, String> failures = new LinkedHashMap<>();
    if (message.length > AdminConnection.MAX_MESSAGE_BYTES) {
      return createRejection(
          request,
          "the request has %d bytes; the limit is %d"
              .formatted(message.length, AdminConnection.MAX_MESSAGE_BYTES));
    }
    int submissionCount = 0;
    while (true) {
      String address = addresses.getFirst();
      try (var connection = AdminConnection.connect(address, group, credentials, REPLY_TIMEOUT)) {
        submissionCount++;
        connection.send(message);
        return awaitOutcome(connection, deadlineNanos, listener);
      } catch (IOException e) {
        // After an earlier submission, the group may have the request.
        if (e instanceof RefusedException && submissionCount == 1) {
          return createRejection(request, describeFailure(e));
        }
        failures.put(address, describeFailure(e));
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new UnavailableException(failures);
      }
      addresses.addLast(address);
      if (failures.containsKey(addresses.getFirst())) {
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private SwapRecord createRejection(SwapRequest request, String reason)
      throws UnavailableException {
    return new SwapRecord(
        request.id(),
        "",
        request.modules(),
        SwapRecord.State.REJECTED,
        getStatus().status().orderedIndex(),
        reason);
  }

  /**
   * Calls {@link org.baton.api.Member#forceRestart} on the member at {@code address}, provided that
   * the longest archive ends at {@code recoveredIndex}. It is never retried on another member.
   *
   * @throws IOException with the member's reason for a refusal, or the connection's failure
   */
  public Restart forceRestart(String address, long recoveredIndex) throws IOException {
    try (var connection = sendRequest(address, new AdminMessage.ForceRestart(recoveredIndex))) {
      return awaitReply(connection, AdminMessage.Restarted.class, ChronoUnit.FOREVER.getDuration())
          .restart();
    }
  }

  /**
   * Calls {@link org.baton.api.Member#shutDownGroup}, on the next member if one fails, and returns
   * the last index. Call {@link #getStatus} first to learn the addresses of all members.
   *
   * @throws UnavailableException if no member has confirmed it; the shutdown may still complete
   */
  public long shutDownGroup(Duration timeout) throws RefusedException, UnavailableException {
    return askAnyMember(new AdminMessage.ShutDown(), AdminMessage.Stopped.class, timeout)
        .lastIndex();
  }

  /**
   * Raises the group's feature level, through the next member if one fails. Call {@link #getStatus}
   * first to learn the addresses of all members.
   *
   * @throws RefusedException if a member does not support {@code level}
   * @throws UnavailableException if no member has confirmed it; the level may still rise
   */
  public UpgradeStatus raiseLevel(int level, Duration timeout)
      throws RefusedException, UnavailableException {
    return askAnyMember(new AdminMessage.RaiseLevel(level), AdminMessage.LevelRaised.class, timeout)
        .status();
  }

  /**
   * Like {@link #raiseLevel}. Each attempt names the revision of the settings that it follows, so
   * one that a paused member still has cannot undo a change that is made after this call.
   *
   * @param revision the latest known one
   */
  public void changeSetting(Setting setting, long revision, Duration timeout)
      throws RefusedException, UnavailableException {
    var expectedRevision = new AtomicLong(revision);
    askAnyMember(
        () -> new AdminMessage.ChangeSetting(setting, Optional.of(expectedRevision.get())),
        reply -> {
          if (reply instanceof AdminMessage.SettingsOutdated(long latestRevision)) {
            expectedRevision.set(latestRevision);
            return true;
          }
          return false;
        },
        AdminMessage.SettingChanged.class,
        timeout);
  }

  private <T> T askAnyMember(AdminMessage request, Class<T> replyType, Duration timeout)
      throws RefusedException, UnavailableException {
    return askAnyMember(() -> request, _ -> false, replyType, timeout);
  }

  /** A reply that {@code requiresRetry} leads to a new request to the same member. */
  private <T> T askAnyMember(
      Supplier<AdminMessage> createRequest,
      Predicate<AdminMessage> requiresRetry,
      Class<T> replyType,
      Duration timeout)
      throws RefusedException, UnavailableException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<String, String> failures = new LinkedHashMap<>();
    Deque<String> remainingAddresses = new ArrayDeque<>(addresses);
    boolean hasUnansweredRequest = false;
    while (!remainingAddresses.isEmpty()) {
      Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
      if (remaining.isNegative()) {
        break;
      }
      String address = remainingAddresses.remove();
      boolean isSent = false;
      try (AdminConnection connection = sendRequest(address, createRequest.get())) {
        isSent = true;
        AdminMessage reply = awaitReply(connection, AdminMessage.class, remaining);
        if (!requiresRetry.test(reply)) {
          return castReply(reply, replyType);
        }
        failures.put(address, "another request was ordered first");
        remainingAddresses.addFirst(address);
      } catch (IOException e) {
        // The group may have an earlier request, so a later refusal is not final.
        if (e instanceof RefusedException refusal && !hasUnansweredRequest) {
          throw refusal;
        }
        hasUnansweredRequest |= isSent;
        failures.put(address, describeFailure(e));
      }
    }
    throw new UnavailableException(failures);
  }

  /**
   * Multicasts {@code payload} as a message of {@code sender}. It is never retried.
   *
   * @throws UnavailableException if the connection failed before anything was sent
   * @throws RefusedException if the member's application does not permit it
   * @throws IOException if the result is unknown
   */
  public SendResult sendMessage(Peer sender, byte[] payload)
      throws UnavailableException, IOException {
    return askMember(sender, new AdminMessage.Send(payload), AdminMessage.Sent.class).result();
  }

  /** Calls {@link org.baton.api.Member#getSenderNames} on {@code member}. */
  public Map<String, Long> getSenderNames(Peer member) throws UnavailableException, IOException {
    return askMember(member, new AdminMessage.ListNames(), AdminMessage.Names.class).lastNumbers();
  }

  /**
   * Opens {@code name} on {@code member}, retires it, and returns its last number. It fails like
   * {@link #sendMessage}, and is never retried, because that could fence a later owner.
   */
  public long retireName(Peer member, String name) throws UnavailableException, IOException {
    return askMember(member, new AdminMessage.RetireName(name), AdminMessage.NameRetired.class)
        .lastNumber();
  }

  private <T> T askMember(Peer member, AdminMessage request, Class<T> replyType)
      throws UnavailableException, IOException {
    try (AdminConnection connection = connectToMember(member)) {
      request.sendTo(connection);
      return awaitReply(connection, replyType, SEND_TIMEOUT);
    }
  }

  /** Returns the messages that {@code member} orders from now on. */
  public MessageStream openMessageStream(Peer member) throws UnavailableException, IOException {
    AdminConnection connection = connectToMember(member, /* isStream= */ true);
    try {
      new AdminMessage.Tail().sendTo(connection);
      castReply(receiveReply(connection), AdminMessage.Heartbeat.class);
      return new MessageStream(connection);
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Asks the leader to evict {@code member}, through any change of leader, until it has departed.
   *
   * @throws TimeoutException naming the last failure; the eviction may still take effect
   */
  public Departure evictMember(Peer member, String reason, Duration timeout)
      throws RefusedException, TimeoutException, InterruptedException {
    var request = new AdminMessage.Evict(member.id(), reason);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String failure = "it is still a member";
    for (boolean isFirst = true; System.nanoTime() - deadlineNanos < 0; isFirst = false) {
      try {
        MemberStatus status = getStatus().status();
        for (Departure departure : status.departures()) {
          if (departure.member().equals(member)) {
            return departure;
          }
        }
        requestEviction(status, request);
      } catch (RefusedException e) {
        // An earlier request may have been proposed already, so a later refusal is not final.
        if (isFirst) {
          throw e;
        }
        failure = describeFailure(e);
      } catch (IOException | UnavailableException e) {
        failure = describeFailure(e);
      }
      Thread.sleep(RETRY_DELAY);
    }
    throw new TimeoutException(failure);
  }

  private void requestEviction(MemberStatus status, AdminMessage.Evict request)
      throws IOException, UnavailableException {
    if (!status.hasMajority()) {
      throw new RefusedException("no contacted member has a majority");
    }
    try (AdminConnection connection = connectToMember(status.roles().leader())) {
      request.sendTo(connection);
      awaitReply(connection, AdminMessage.EvictionRequested.class, REPLY_TIMEOUT);
    }
  }

  private AdminConnection connectToMember(Peer member) throws UnavailableException {
    return connectToMember(member, /* isStream= */ false);
  }

  private AdminConnection connectToMember(Peer member, boolean isStream)
      throws UnavailableException {
    String address = workingAddresses.getOrDefault(member, member.address());
    try {
      return AdminConnection.connect(address, group, credentials, REPLY_TIMEOUT, isStream);
    } catch (IOException e) {
      throw new UnavailableException(Map.of(address, describeFailure(e)));
    }
  }

  private static <T> T awaitReply(
      AdminConnection connection, Class<T> expectedType, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    AdminMessage reply = receiveReply(connection);
    while (reply instanceof AdminMessage.Heartbeat) {
      if (System.nanoTime() - startNanos > NANOSECONDS.convert(timeout)) {
        throw new IOException("no result within " + timeout.toSeconds() + " s");
      }
      reply = receiveReply(connection);
    }
    return castReply(reply, expectedType);
  }

  private static SwapRecord awaitOutcome(
      AdminConnection connection, long deadlineNanos, Consumer<SwapProgress> listener)
      throws IOException {
    AdminMessage reply = receiveReply(connection);
    while (reply instanceof AdminMessage.Progress(var progress)) {
      listener.accept(progress);
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException("the swap was still in progress at the timeout");
      }
      reply = receiveReply(connection);
    }
    return castReply(reply, AdminMessage.Outcome.class).swap();
  }

  private AdminConnection sendRequest(String address, AdminMessage request) throws IOException {
    var connection = AdminConnection.connect(address, group, credentials, REPLY_TIMEOUT);
    try {
      request.sendTo(connection);
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  private static AdminMessage receiveReply(AdminConnection connection) throws IOException {
    try {
      return AdminMessage.receiveFrom(connection, REPLY_TIMEOUT);
    } catch (MalformedMessageException e) {
      throw new IOException("malformed reply: " + e.getMessage(), e);
    }
  }

  private static <T> T castReply(AdminMessage reply, Class<T> expectedType) throws IOException {
    if (reply instanceof AdminMessage.Refused(String reason)) {
      throw new RefusedException(reason);
    }
    if (reply instanceof AdminMessage.Failure(String reason)) {
      throw new IOException(reason);
    }
    if (!expectedType.isInstance(reply)) {
      throw new IOException("unexpected reply " + reply.getClass().getSimpleName());
    }
    return expectedType.cast(reply);
  }

  private static String describeFailure(Exception failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
