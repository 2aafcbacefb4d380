package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NameCacheTest {
  /** Ignores the letter case, like DNS and /etc/hosts. */
  public static final class Resolver extends InetAddressResolverProvider
      implements InetAddressResolver {
    static boolean hasName;

    @Override
    public InetAddressResolver get(Configuration configuration) {
      return this;
    }

    @Override
    public String name() {
      return "test";
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      if (!hasName || !host.equalsIgnoreCase("gateway-1")) {
        throw new UnknownHostException(host);
      }
      return Stream.of(InetAddress.ofLiteral("127.0.0.2"));
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      throw new UnknownHostException();
    }
  }

  /** Runs in its own JVM, whose first lookup fixes the cache's policy. */
  static final class Application {
    private Application() {}

    static void main() throws Exception {
      Security.setProperty("networkaddress.cache.negative.ttl", "-1"); // Never expires.

      var resolver = TransportSettings.createDefaults().resolver();
      assertThatThrownBy(() -> resolver.resolveHost("gateway-1"))
          .isInstanceOf(UnknownHostException.class)
          .hasMessageContaining("gateway-1");

      Resolver.hasName = true;
      Thread.sleep(500);

      assertThat(resolver.resolveHost("gateway-1"))
          .containsExactly(InetAddress.ofLiteral("127.0.0.2"));
    }
  }

  @Test
  @Timeout(60)
  void nameResolvesDespiteACachedFailure(@TempDir Path directory) throws Exception {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(
        services.resolve(InetAddressResolverProvider.class.getName()), Resolver.class.getName());
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path",
                directory + File.pathSeparator + System.getProperty("java.class.path"),
                Application.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = process.inputReader().readAllAsString();

    assertThat(process.waitFor()).as(output).isZero();
  }
}
