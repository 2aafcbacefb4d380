package org.baton.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The JDK's cache of host name lookups. */
public final class NameCache {
  /** Longer than the JDK caches a failed lookup by default. */
  private static final long SPELLING_CYCLE_NANOS = SECONDS.toNanos(15);

  private static final int MAX_VARIED_LETTERS = 6;

  private NameCache() {}

  /**
   * Resolves {@code host}, even if the JDK has cached a failed lookup of it. That cache is
   * case-sensitive, and DNS is not, so a second lookup uses a letter case that changes with the
   * time.
   */
  static List<InetAddress> resolveHost(String host) throws UnknownHostException {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException failure) {
      try {
        return List.of(InetAddress.getAllByName(varyLetterCase(host)));
      } catch (UnknownHostException _) {
        throw failure;
      }
    }
  }

  private static String varyLetterCase(String host) {
    char[] name = host.toLowerCase(Locale.ROOT).toCharArray();
    int[] letterIndexes =
        IntStream.range(0, name.length)
            .filter(index -> name[index] >= 'a' && name[index] <= 'z')
            .limit(MAX_VARIED_LETTERS)
            .toArray();
    int spellingCount = Math.max((1 << letterIndexes.length) - 1, 1);
    int upperCaseMask =
        1
            + Math.floorMod(
                System.nanoTime() / (SPELLING_CYCLE_NANOS / spellingCount), spellingCount);
    for (int bit = 0; bit < letterIndexes.length; bit++) {
      if ((upperCaseMask & (1 << bit)) != 0) {
        name[letterIndexes[bit]] = Character.toUpperCase(name[letterIndexes[bit]]);
      }
    }
    return new String(name);
  }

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
