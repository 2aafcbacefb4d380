package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.CRC32C;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.View;

/**
 * An application whose state is one line for each message, view and swap. The fixtures contain
 * these lines, so their format must not change.
 */
final class TranscriptApplication implements Application {
  private final List<String> lines = new CopyOnWriteArrayList<>();

  static String describeMessage(long index, long senderId, long sequence, ByteBuffer payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload.duplicate());
    return "message %s %x %s %s %08x"
        .formatted(index, senderId, sequence, payload.remaining(), checksum.getValue());
  }

  static String describeSwap(SwapRecord swap) {
    List<String> modules = describeModules(swap.modules());
    return "swap %s %s %s '%s' %s '%s'"
        .formatted(swap.id(), swap.state(), swap.index(), swap.requester(), modules, swap.reason());
  }

  static List<String> describeModules(List<ModuleSpec> modules) {
    return modules.stream()
        .map(it -> it.kind() + " " + it.name() + "@" + it.artifactHash() + it.parameters())
        .toList();
  }

  private static String describePeer(Peer peer) {
    return "%x %s %s %s".formatted(peer.id(), peer.name(), peer.host(), peer.address());
  }

  List<String> getLines() {
    return List.copyOf(lines);
  }

  @Override
  public void onMessage(Message message) {
    lines.add(
        describeMessage(
            message.index(), message.sender().id(), message.sequence(), message.payload()));
  }

  @Override
  public void onView(View view) {
    List<String> members =
        view.members().stream().map(TranscriptApplication::describePeer).toList();
    lines.add("view %s %s %s".formatted(view.id(), view.index(), members));
  }

  @Override
  public void onSwap(SwapRecord swap) {
    lines.add(describeSwap(swap));
  }

  @Override
  public Snapshot takeSnapshot() {
    byte[] state = String.join("\n", lines).getBytes(UTF_8);
    return output -> output.write(state);
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    lines.addAll(new String(snapshot.readAllBytes(), UTF_8).lines().toList());
  }
}
