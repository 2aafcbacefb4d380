package org.baton.transport;

import java.security.Security;

/** The JDK's cache of host name lookups. */
public final class NameCache {
  private NameCache() {}

  /**
   * Applies {@code -Dsun.net.inetaddr.negative.ttl}, which the JDK's {@code java.security} would
   * override with 10 s. The JDK reads the value once, at the first lookup in the process.
   */
  public static void applyNegativeTtl() {
    String seconds = System.getProperty("sun.net.inetaddr.negative.ttl");
    if (seconds != null) {
      Security.setProperty("networkaddress.cache.negative.ttl", seconds);
    }
  }
}
