package org.baton.runtime;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.stream.Stream;

/** Gives the test JVM host names with several loopback addresses. */
public final class LoopbackResolverProvider extends InetAddressResolverProvider {
  static final String HOST_NAME = "members.test";
  static final String DUAL_STACK_NAME = "dual-stack.test";
  static final List<String> ADDRESSES = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver builtIn = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.equals(DUAL_STACK_NAME)) {
          return Stream.of("127.0.0.1", "::1").map(InetAddress::ofLiteral);
        }
        return host.equals(HOST_NAME)
            ? ADDRESSES.stream().map(InetAddress::ofLiteral)
            : builtIn.lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return builtIn.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "loopback";
  }
}
