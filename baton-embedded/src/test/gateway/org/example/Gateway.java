package org.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.monitor.Monitor;
import org.baton.monitor.MonitorConfig;

/** Uses TLS, the archive, a swap and the monitor, and prints the results. */
public final class Gateway {
  private static final String NETTY = "org.baton.shaded.io.netty.";

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Baton.createCredentials(directory, "orders");
    Baton.authorizeFounding(directory.resolve("a"));
    try (Monitor monitor = Monitor.start(MonitorConfig.onLoopback(0));
        Member founder = Baton.found(createConfig(directory, "a"), _ -> {});
        Member joiner =
            Baton.join(createConfig(directory, "b", founder.getSelf().address()), _ -> {})) {
      monitor.attach(founder);
      joiner.whenJoined().get();
      System.out.println(joiner.multicast(new byte[100_000]).get());
      SwapRequest request = SwapRequest.of(ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"));
      Credentials operator = Credentials.inDirectory(directory, "operator");
      System.out.println(joiner.swap(operator.sign("orders", request)).get());
      URI metrics = URI.create("http://127.0.0.1:" + monitor.getPort() + "/metrics");
      try (var input = metrics.toURL().openStream()) {
        System.out.println(new String(input.readAllBytes(), UTF_8));
      }
      inspectNetty();
    }
  }

  private static MemberConfig createConfig(Path directory, String name, String... seeds) {
    return MemberConfig.builder("orders", "127.0.0.1:0")
        .credentials(Credentials.inDirectory(directory, "member"))
        .dataDirectory(directory.resolve(name))
        .host(name)
        .seeds(List.of(seeds))
        .build();
  }

  private static void inspectNetty() throws ReflectiveOperationException {
    for (String name : List.of("channel.epoll.Epoll", "handler.ssl.OpenSsl")) {
      Object isAvailable = Class.forName(NETTY + name).getMethod("isAvailable").invoke(null);
      System.out.println(name + " " + isAvailable);
    }
    var getLogger =
        Class.forName(NETTY + "util.internal.logging.InternalLoggerFactory")
            .getMethod("getInstance", String.class);
    Object logger = getLogger.invoke(null, NETTY + "Example");
    getLogger.getReturnType().getMethod("warn", String.class).invoke(logger, "a line of Netty");
  }
}
