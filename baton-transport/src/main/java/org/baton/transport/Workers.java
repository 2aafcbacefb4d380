package org.baton.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Daemon threads for work that must stay off the protocol thread. They exit when idle. */
final class Workers {
  /** For name lookups, file reads and admin handlers. */
  static final Executor BLOCKING = Executors.newCachedThreadPool(createFactory("baton-blocking-"));

  /** For the public key operations of TLS handshakes. */
  static final Executor HANDSHAKES = createHandshakePool();

  private Workers() {}

  private static Executor createHandshakePool() {
    int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createFactory("baton-tls-"));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static ThreadFactory createFactory(String namePrefix) {
    return Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
  }
}
