package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.baton.api.Credentials;
import org.baton.core.platform.Network;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.ReloadingCredentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass(name = "{0} to {1}")
@CsvSource({"OPENSSL, JDK", "JDK, OPENSSL", "JDK, JDK"})
class TlsStreamTest {
  private final SharedBuffers buffers = new SharedBuffers(ByteBufAllocator.DEFAULT);
  private final Random random = new Random(1);
  private final SslProvider senderProvider;
  private final SslProvider receiverProvider;
  private EmbeddedChannel sender;
  private EmbeddedChannel receiver;
  private SslHandler senderHandshake;
  private FrameEncoder encoder;

  TlsStreamTest(SslProvider senderProvider, SslProvider receiverProvider) {
    this.senderProvider = senderProvider;
    this.receiverProvider = receiverProvider;
  }

  @BeforeEach
  void completeHandshake(@TempDir Path directory) throws SSLException {
    CredentialGenerator.generateAll(directory, TestCluster.GROUP, Duration.ofDays(1));
    LoadedCredentials keys =
        new ReloadingCredentials(Credentials.inDirectory(directory, "member")).get();
    sender =
        createChannel(
            SslContextBuilder.forClient()
                .trustManager(keys.authorities())
                .endpointIdentificationAlgorithm(null)
                .sslProvider(senderProvider));
    receiver =
        createChannel(
            SslContextBuilder.forServer(keys.privateKey(), keys.certificateChain())
                .keyStoreType("JKS")
                .sslProvider(receiverProvider));
    senderHandshake = sender.pipeline().get(SslHandler.class);
    while (!receiver.pipeline().get(SslHandler.class).handshakeFuture().isDone()) {
      transferBytes(sender, receiver);
      transferBytes(receiver, sender);
    }
    encoder =
        new FrameEncoder(TlsStream.replaceHandshake(sender, buffers), buffers.frameOutput, false);
    TlsStream.replaceHandshake(receiver, buffers);
  }

  @AfterEach
  void releaseBuffers() {
    sender.finishAndReleaseAll();
    receiver.finishAndReleaseAll();
    buffers.close();
  }

  @Test
  void framesSurviveAnySplitIntoReadsAndKeyUpdates() throws IOException {
    List<ByteBuf> expectedFrames = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      byte[] header = createRandomBytes();
      byte[] body = createRandomBytes();
      expectedFrames.add(Unpooled.wrappedBuffer(header, body));
      encoder.writeFrame(header, ByteBuffer.allocateDirect(body.length).put(body).flip());
      if (index % 3 == 2) {
        encoder.flushBatch();
        transferBytes(sender, receiver);
        transferBytes(receiver, sender);
        assertThat(receiver.inboundMessages()).containsExactlyElementsOf(expectedFrames);
        receiver.releaseInbound();
        expectedFrames.clear();
      }
      if (index % 50 == 49 && senderProvider == SslProvider.JDK) {
        senderHandshake.engine().beginHandshake(); // In TLS 1.3, this requests a key update.
      }
    }

    encoder.endStream();
    transferBytes(sender, receiver);
    assertThat(receiver.isOpen()).isFalse();
  }

  @Test
  void rejectsModifiedRecord() throws IOException {
    encoder.writeFrame(new byte[100], ByteBuffer.allocate(0));
    encoder.flushBatch();
    ByteBuf record = sender.readOutbound();
    record.setByte(50, ~record.getByte(50));

    assertThatThrownBy(
            () -> {
              receiver.writeInbound(record);
              transferBytes(receiver, sender); // BoringSSL only sends an alert.
            })
        .isInstanceOf(SSLException.class);
    assertThat(receiver.inboundMessages()).isEmpty();
  }

  private byte[] createRandomBytes() {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(19))];
    random.nextBytes(bytes);
    return bytes;
  }

  private void transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
    for (ByteBuf bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      while (bytes.isReadable()) {
        int byteCount =
            Math.min(bytes.readableBytes(), 1 + random.nextInt(1 << random.nextInt(18)));
        destination.writeInbound(bytes.readBytes(byteCount));
      }
      bytes.release();
    }
  }

  private static EmbeddedChannel createChannel(SslContextBuilder context) throws SSLException {
    return new EmbeddedChannel(
        context.protocols("TLSv1.3").build().newHandler(ByteBufAllocator.DEFAULT),
        new FrameDecoder(Network.MAX_FRAME_BYTES));
  }
}
