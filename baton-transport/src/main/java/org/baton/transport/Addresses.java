package org.baton.transport;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code host:port} and {@code [IPv6]:port}. */
public final class Addresses {
  private static final Pattern ADDRESS = Pattern.compile("\\[?([^\\s\\[\\]]+)]?:(\\d{1,5})");

  private Addresses() {}

  /** Returns an unresolved address. */
  public static InetSocketAddress parse(String address) {
    Matcher matcher = ADDRESS.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > 65_535) {
      throw new IllegalArgumentException("address '" + address + "' is not host:port");
    }
    return InetSocketAddress.createUnresolved(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }
}
