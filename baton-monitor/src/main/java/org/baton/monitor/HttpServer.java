package org.baton.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Serves one request on each connection. Above {@link #MAX_CONNECTIONS}, it closes the connection
 * that has waited longest for its client, so stalled clients neither exhaust the member's file
 * descriptors nor exclude a probe.
 */
final class HttpServer implements AutoCloseable {
  static final int MAX_CONNECTIONS = 64;

  private static final Logger LOG = PlainTextLogger.getLogger(HttpServer.class);

  /** Each call has its own thread, and may block. */
  @FunctionalInterface
  interface Handler {
    Response handleRequest(HttpRequest request) throws IOException;
  }

  private final Handler handler;
  private final ExecutorService requestExecutor = Executors.newVirtualThreadPerTaskExecutor();
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1,
          Thread.ofPlatform().name("baton-monitor-http").daemon(false).factory(),
          NioIoHandler.newFactory());
  private final int port;

  // Confined to the event loop.
  private final SequencedSet<Channel> waitingForClient = new LinkedHashSet<>();
  private int runningHandlerCount;

  HttpServer(InetSocketAddress address, Handler handler) throws IOException {
    this.handler = handler;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          address.isUnresolved() ? "unknown host" : binding.cause().getMessage(), binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  int getPort() {
    return port;
  }

  /** Returns when the port is free. */
  @Override
  public void close() {
    requestExecutor.shutdownNow();
    requestExecutor.close();
    loop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  private Response createResponse(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return Response.ofText(
          HTTP_BAD_REQUEST, "malformed request: " + request.decoderResult().cause().getMessage());
    }
    try {
      return handler.handleRequest(request);
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("The request for {} failed", request.uri(), e);
      return Response.ofText(HTTP_INTERNAL_ERROR, "the request failed; the log has the cause");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
    private boolean hasRequest;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      waitingForClient.add(context.channel());
      if (waitingForClient.size() + runningHandlerCount > MAX_CONNECTIONS) {
        waitingForClient.removeFirst().close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      waitingForClient.remove(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
      context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      Channel channel = context.channel();
      if (message instanceof HttpRequest request && !hasRequest) {
        hasRequest = true;
        waitingForClient.remove(channel);
        runningHandlerCount++;
        requestExecutor.execute(
            () -> {
              Response response = createResponse(request);
              loop.execute(() -> sendResponse(channel, response));
            });
      }
    }

    private void sendResponse(Channel channel, Response response) {
      runningHandlerCount--;
      if (channel.isActive()) {
        waitingForClient.add(channel);
        channel.writeAndFlush(response.toHttpResponse()).addListener(ChannelFutureListener.CLOSE);
      }
    }
  }
}
