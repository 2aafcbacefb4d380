package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.ReadBarrierException;
import org.baton.api.SendResult;
import org.baton.api.Snapshot;

/**
 * A member that writes and reads one replicated register, and prints each operation with the
 * machine's monotonic clock. Each line of its input is the seed of a swap. It exits with that
 * input.
 */
final class RegisterProcess {
  static final String GROUP = "register";

  private record Incarnation(Member member, Register register) {}

  private static final class Register implements Application {
    volatile long value;

    @Override
    public void onMessage(Message message) {
      value = message.payload().getLong();
    }

    @Override
    public Snapshot takeSnapshot() {
      long copy = value;
      return output -> new DataOutputStream(output).writeLong(copy);
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      value = new DataInputStream(snapshot).readLong();
    }
  }

  private static volatile Incarnation current;
  private static long nextValue;

  private RegisterProcess() {}

  /** The arguments are the index, the host, the addresses, and two directories. */
  public static void main(String[] arguments) {
    int index = Integer.parseInt(arguments[0]);
    List<String> addresses = List.of(arguments[2].split(","));
    Path directory = Path.of(arguments[3]);
    MemberConfig config =
        MemberConfig.builder(GROUP, addresses.get(index))
            .host(arguments[1])
            .seeds(index == 0 ? List.of() : addresses)
            .credentials(Credentials.inDirectory(directory, "member"))
            .dataDirectory(directory.resolve("data" + index))
            .sharedMemoryDirectory(Path.of(arguments[4]))
            .build();
    nextValue = (long) index << 32;
    var register = new Register();
    Member member = index == 0 ? Baton.found(config, register) : Baton.join(config, register);
    current = new Incarnation(member, register);
    startLoop(20, RegisterProcess::writeValue);
    startLoop(5, RegisterProcess::readAfterBarrier);
    startLoop(7, RegisterProcess::readAfterBarrier);
    startLoop(5, RegisterProcess::readWithoutBarrier);
    Thread.ofPlatform().start(() -> requestSwaps(Credentials.inDirectory(directory, "operator")));
    while (current.member().whenTerminated().join().shouldRejoin()) {
      register = new Register();
      config = config.createRejoinConfig(current.member());
      current = new Incarnation(Baton.join(config, register), register);
    }
  }

  private static void startLoop(long delayMillis, Consumer<Incarnation> operation) {
    Thread.ofPlatform()
        .start(
            () -> {
              while (true) {
                operation.accept(current);
                Waits.sleepMillis(delayMillis);
              }
            });
  }

  private static void writeValue(Incarnation incarnation) {
    long value = ++nextValue;
    long startNanos = System.nanoTime();
    // Without a later line, the write may take effect at any time from now on.
    System.out.println("WRITE " + value + " " + startNanos + " " + Long.MAX_VALUE);
    switch (incarnation.member().multicast(ByteBuffer.allocate(8).putLong(0, value)).join()) {
      case SendResult.Accepted _ -> printOperation("WRITE", value, startNanos);
      case SendResult.Refused _ -> printOperation("REFUSED", value, startNanos);
      case SendResult.Unknown _ -> {}
    }
  }

  private static void readAfterBarrier(Incarnation incarnation) {
    long startNanos = System.nanoTime();
    try {
      incarnation.member().readBarrier().join();
      printOperation("READ", incarnation.register().value, startNanos);
    } catch (CompletionException e) {
      printOperation(((ReadBarrierException) e.getCause()).getReason().name(), 0, startNanos);
    }
  }

  /** The best that an application can do without a barrier. */
  private static void readWithoutBarrier(Incarnation incarnation) {
    long startNanos = System.nanoTime();
    Member member = incarnation.member();
    if (member.whenJoined().isDone() && member.getStatus().hasMajority()) {
      printOperation("LOCAL_READ", incarnation.register().value, startNanos);
    }
  }

  private static void printOperation(String kind, long value, long startNanos) {
    System.out.println(kind + " " + value + " " + startNanos + " " + System.nanoTime());
  }

  private static void requestSwaps(Credentials operator) {
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(seed -> new SwapRequests(new Random(Long.parseLong(seed)), null).drawValidRequest())
        .forEach(
            request -> {
              var _ =
                  current
                      .member()
                      .swap(operator.sign(GROUP, request))
                      .thenAccept(swap -> System.out.println("SWAP " + swap.state()));
            });
    Runtime.getRuntime().halt(0);
  }
}
