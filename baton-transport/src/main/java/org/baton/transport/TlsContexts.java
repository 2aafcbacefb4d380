package org.baton.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.baton.api.Credentials;
import org.baton.core.text.PlainTextLogger;
import org.baton.transport.Handshake.RefusedException;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.ReloadingCredentials;
import org.baton.transport.security.Role;
import org.slf4j.Logger;

/** Mutual TLS 1.3 with the current content of a set of credential files. */
final class TlsContexts {
  private static final Logger LOGGER = PlainTextLogger.getLogger(TlsContexts.class);

  private static final AttributeKey<List<X509Certificate>> OWN_CERTIFICATES =
      AttributeKey.valueOf(TlsContexts.class, "ownCertificates");

  /** RFC 8446, section 5.5, sets no usage limit for its keys. */
  static final String UNLIMITED_CIPHER_SUITE = "TLS_CHACHA20_POLY1305_SHA256";

  private final ReloadingCredentials credentials;
  private final boolean needsUnlimitedKey;
  private final AtomicBoolean reloading = new AtomicBoolean();
  private volatile Contexts contexts;

  record Contexts(LoadedCredentials source, Instant expiry, SslContext client, SslContext server) {}

  interface TrustCheck {
    void verifyWith(LoadedCredentials trust) throws CertificateException;
  }

  TlsContexts(ReloadingCredentials credentials) {
    this(credentials, false);
  }

  /** With {@code needsUnlimitedKey}, a client offers only {@link #UNLIMITED_CIPHER_SUITE}. */
  TlsContexts(ReloadingCredentials credentials, boolean needsUnlimitedKey) {
    this.credentials = credentials;
    this.needsUnlimitedKey = needsUnlimitedKey;
    contexts = buildContexts(credentials.get(), needsUnlimitedKey);
  }

  /** Accepts only files, at first and at each reload, with which the member trusts itself. */
  static TlsContexts createForMember(Credentials files, String group) {
    return new TlsContexts(MemberCredentials.loadCredentials(files, group));
  }

  /** Makes later connections use the files' current content. Does not block. */
  void reloadInBackground() {
    if (reloading.compareAndSet(false, true)) {
      Workers.BLOCKING.execute(this::reloadContexts);
    }
  }

  private void reloadContexts() {
    try {
      LoadedCredentials latest = credentials.get();
      if (!latest.equals(contexts.source())) {
        contexts = buildContexts(latest, needsUnlimitedKey);
      }
    } catch (IllegalArgumentException e) {
      LOGGER.warn("Keeping the previous credentials: {}", e.getMessage());
    } finally {
      reloading.set(false);
    }
  }

  ReloadingCredentials getCredentials() {
    return credentials;
  }

  /** Returns when the current certificates, or their authority, expire. */
  Instant getExpiry() {
    return contexts.expiry();
  }

  LoadedCredentials getCurrentCredentials() {
    return contexts.source();
  }

  /**
   * Closes {@code channel} if its peer could no longer connect, or this side's certificate on it
   * has expired. Does not block.
   */
  void closeUnlessGranted(Channel channel, Role role, String group) {
    List<X509Certificate> chain = getPeerCertificates(channel);
    Instant ownExpiry = LoadedCredentials.getExpiry(getOwnCertificates(channel));
    closeUnlessTrusted(
        trust -> {
          trust.verifyChain(chain, role, group);
          if (LoadedCredentials.hasExpired(ownExpiry)) {
            throw new CertificateException("this side's certificate expired at " + ownExpiry);
          }
        },
        channel::close);
  }

  /** Follows the files, and checks the member at the other end of a client's {@code channel}. */
  void watchMember(Channel channel, String group) {
    Runnable check =
        () -> {
          reloadInBackground();
          closeUnlessGranted(channel, Role.MEMBER, group);
        };
    Future<?> task = channel.eventLoop().scheduleWithFixedDelay(check, 1, 1, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> task.cancel(false));
  }

  List<X509Certificate> getUnexpiredAuthorities() {
    return contexts.source().getUnexpiredAuthorities(Instant.now());
  }

  /** Runs {@code check} on another thread, and then {@code close} if it has thrown. */
  void closeUnlessTrusted(TrustCheck check, Runnable close) {
    Workers.HANDSHAKES.execute(
        () -> {
          try {
            check.verifyWith(contexts.source());
          } catch (CertificateException e) {
            LOGGER.warn("Closing a connection: {}", e.getMessage());
            close.run();
          }
        });
  }

  void addHandler(Channel channel) {
    Contexts current = contexts;
    boolean isAccepted = channel.parent() != null;
    channel.attr(OWN_CERTIFICATES).set(current.source().certificateChain());
    channel
        .pipeline()
        .addLast(
            isAccepted
                ? createServerHandler(current.server())
                : createHandler(current.client(), channel.alloc()));
  }

  /** Returns the chain that this side presents on {@code channel}, which is empty without TLS. */
  static List<X509Certificate> getOwnCertificates(Channel channel) {
    return Objects.requireNonNullElse(channel.attr(OWN_CERTIFICATES).get(), List.of());
  }

  /** Lets a plaintext hello through, so that {@link #checkPeerRole} can name the mismatch. */
  private static ChannelHandler createServerHandler(SslContext server) {
    return new OptionalSslHandler(server) {
      @Override
      protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext sslContext) {
        return createHandler(sslContext, context.alloc());
      }
    };
  }

  /**
   * Checks that the channel uses TLS, and that the peer's certificate is valid and has the role.
   */
  void checkPeerRole(Channel channel, Role role, String group) throws RefusedException {
    List<X509Certificate> chain = getPeerCertificates(channel);
    if (chain.isEmpty()) {
      throw new RefusedException("the member requires TLS with a certificate of the role " + role);
    }
    try {
      // The trust manager ignores an authority's expiry, and a resumed session skips it.
      contexts.source().checkValidNow(chain);
      role.checkGranted(chain.getFirst(), group);
    } catch (CertificateException e) {
      throw new RefusedException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the chain that TLS has verified, which is empty on a plaintext channel. */
  static List<X509Certificate> getPeerCertificates(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return List.of();
    }
    try {
      return Arrays.stream(handler.engine().getSession().getPeerCertificates())
          .map(X509Certificate.class::cast)
          .toList();
    } catch (SSLPeerUnverifiedException e) {
      return List.of();
    }
  }

  /** Tells a rejection by either side from a connection that was merely closed or reset. */
  static boolean isRejection(SSLException failure) {
    Throwable cause = failure.getCause();
    boolean isSocketFailure = cause instanceof IOException && !(cause instanceof SSLException);
    return !(failure instanceof SslClosedEngineException || isSocketFailure);
  }

  /** Returns the innermost message: the outer ones name only the TLS provider. */
  static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? String.valueOf(failure.getMessage()) : describeFailure(cause);
  }

  private static SslHandler createHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator, Workers.HANDSHAKES);
    handler.setHandshakeTimeoutMillis(0); // HandshakeHandler has the timeout.
    return handler;
  }

  static Contexts buildContexts(LoadedCredentials source, boolean needsUnlimitedKey) {
    SslContextBuilder client =
        SslContextBuilder.forClient()
            .keyManager(source.privateKey(), source.certificateChain())
            // A member's identity is its role in the group, not its host name.
            .endpointIdentificationAlgorithm(null);
    if (needsUnlimitedKey) {
      // BoringSSL has no setting for the cipher suites of TLS 1.3.
      client.sslProvider(SslProvider.JDK).ciphers(List.of(UNLIMITED_CIPHER_SUITE));
    }
    SslContextBuilder server =
        SslContextBuilder.forServer(source.privateKey(), source.certificateChain())
            .clientAuth(ClientAuth.REQUIRE);
    return new Contexts(
        source, source.getExpiry(), buildContext(client, source), buildContext(server, source));
  }

  private static SslContext buildContext(SslContextBuilder builder, LoadedCredentials source) {
    try {
      return builder
          .trustManager(source.authorities())
          .protocols("TLSv1.3")
          // Netty passes the key through a store in memory. PKCS #12 would run PBKDF2 on it.
          .keyStoreType("JKS")
          .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException(
          "TLS cannot use the credentials of '" + source + "': " + describeFailure(e), e);
    }
  }
}
