package org.baton.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;

/** A network that records its receiver's events. */
final class TestNode implements Network.Receiver {
  record Frame(Peer source, byte[] content) {}

  final TcpNetwork network;
  final Peer peer;
  final List<Frame> frames = new ArrayList<>();
  final List<GroupTag> tags = new ArrayList<>();
  final List<Peer> downPeers = new ArrayList<>();
  final List<Peer> lossyPeers = new ArrayList<>();
  final List<String> refusals = new ArrayList<>();

  /** Runs before a frame is recorded. */
  Consumer<ByteBuf> frameHook = _ -> {};

  /** A paused node is not polled, which is what the kernel sees of a stopped process. */
  boolean paused;

  TestNode(TcpNetwork network, Peer peer) {
    this.network = network;
    this.peer = peer;
    network.start(peer, this);
  }

  void sendText(Peer destination, String text) {
    network.send(destination, Priority.CONTROL, text.getBytes(UTF_8), null);
  }

  void sendBulk(Peer destination, byte[] header, byte[] body) {
    ByteBuf buffer = network.getAllocator().directBuffer(body.length).writeBytes(body);
    network.send(destination, Priority.BULK, header, buffer);
    buffer.release();
  }

  List<String> getTexts() {
    return frames.stream().map(frame -> new String(frame.content(), UTF_8)).toList();
  }

  long getCounter(String name) {
    return network.getCounters().get(name);
  }

  Peer getSeedPeer() {
    return new Peer(Network.ANY_ID, "seed", "", peer.address());
  }

  @Override
  public void onFrame(Peer source, GroupTag tag, ByteBuf frame) {
    frameHook.accept(frame);
    tags.add(tag);
    frames.add(new Frame(source, ByteBufUtil.getBytes(frame)));
  }

  @Override
  public void onPeerDown(Peer downPeer) {
    downPeers.add(downPeer);
  }

  @Override
  public void onBulkFramesLost(Peer lossyPeer) {
    lossyPeers.add(lossyPeer);
  }

  @Override
  public void onHandshakeRefused(Peer refusingPeer, String reason) {
    refusals.add(reason);
  }
}
