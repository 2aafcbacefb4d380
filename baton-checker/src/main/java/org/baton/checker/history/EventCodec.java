package org.baton.checker.history;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.baton.api.MessageId;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Resolution;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.checker.history.HistoryEvent.BarrierPassed;
import org.baton.checker.history.HistoryEvent.Finished;
import org.baton.checker.history.HistoryEvent.Identified;
import org.baton.checker.history.HistoryEvent.IndexSkipped;
import org.baton.checker.history.HistoryEvent.LeaveRequested;
import org.baton.checker.history.HistoryEvent.NameOpened;
import org.baton.checker.history.HistoryEvent.NamedDelivery;
import org.baton.checker.history.HistoryEvent.NamedSend;
import org.baton.checker.history.HistoryEvent.Resolved;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.Restored;
import org.baton.checker.history.HistoryEvent.RetirementRequested;
import org.baton.checker.history.HistoryEvent.RolesChanged;
import org.baton.checker.history.HistoryEvent.SequenceSkipped;
import org.baton.checker.history.HistoryEvent.SnapshotTaken;
import org.baton.checker.history.HistoryEvent.Started;
import org.baton.checker.history.HistoryEvent.SwapListed;
import org.baton.checker.history.HistoryEvent.SwapReported;
import org.baton.checker.history.HistoryEvent.SwapRequested;
import org.baton.checker.history.HistoryEvent.SwapReturned;
import org.baton.checker.history.HistoryEvent.Terminated;
import org.baton.checker.history.HistoryEvent.Ticked;
import org.baton.checker.history.HistoryEvent.TimeDecreased;
import org.baton.checker.history.HistoryEvent.ViewInstalled;

/** The binary form of {@link HistoryEvent}: time, type code, then the fields in order. */
final class EventCodec {
  private EventCodec() {}

  static byte[] encode(HistoryEvent event) {
    Output out = new Output().putLong(event.timeNanos());
    Output complete =
        switch (event) {
          case Started e -> out.putLong(1).putLong(e.memberIndex());
          case Identified e -> out.putLong(2).putLong(e.id());
          case Restored e ->
              out.putLong(3)
                  .putLong(e.index())
                  .putLong(e.snapshotIndex())
                  .putLong(e.generation())
                  .putLong(e.callbackCount());
          case SnapshotTaken e -> out.putLong(4).putLong(e.index());
          case ViewInstalled e ->
              out.putLong(5)
                  .putLong(e.deliveredIndex())
                  .putLong(e.viewId())
                  .putLong(e.viewIndex())
                  .putIds(e.memberIds());
          case RolesChanged e ->
              out.putLong(6)
                  .putIds(e.coordinatorIds())
                  .putIds(e.demotedIds())
                  .putLong(e.deliveredIndex());
          case SwapRequested e -> out.putLong(7).putString(e.swapId());
          case SwapReported e -> out.putLong(8).putLong(e.deliveredIndex()).putSwap(e.swap());
          case SwapReturned e -> out.putLong(9).putSwap(e.swap());
          case Resolved e -> out.putLong(10).putMessageId(e.id()).putString(e.resolution().name());
          case LeaveRequested _ -> out.putLong(11);
          case Terminated e ->
              out.putLong(12)
                  .putString(e.termination().cause().name())
                  .putString(e.termination().detail());
          case IndexSkipped e -> out.putLong(13).putLong(e.expected()).putLong(e.actual());
          case SequenceSkipped e ->
              out.putLong(14).putLong(e.index()).putMessageId(e.id()).putLong(e.expected());
          case Finished e -> out.putLong(15).putModules(e.modules()).putComponents(e.modules());
          case Restarted e ->
              out.putLong(16)
                  .putLong(e.deliveredIndex())
                  .putLong(e.runningHash())
                  .putLong(e.generation())
                  .putLong(e.recoveredIndex())
                  .putLong(e.forced() ? 1 : 0);
          case NameOpened e ->
              out.putLong(40)
                  .putLong(e.requestNanos())
                  .putLong(e.owner())
                  .putString(e.name())
                  .putLong(e.number());
          case RetirementRequested e -> out.putLong(41).putString(e.name());
          case NamedSend e ->
              out.putLong(42)
                  .putLong(e.owner())
                  .putLong(e.number())
                  .putLong(e.payloadHash())
                  .putString(e.stage().name());
          case NamedDelivery e ->
              out.putLong(43)
                  .putLong(e.index())
                  .putLong(e.senderId())
                  .putString(e.name())
                  .putLong(e.number())
                  .putLong(e.payloadHash());
          case Ticked e -> out.putLong(30).putLong(e.deliveredIndex()).putLong(e.timestampMicros());
          case TimeDecreased e ->
              out.putLong(31)
                  .putLong(e.deliveredIndex())
                  .putLong(e.previousMicros())
                  .putLong(e.actualMicros());
          case BarrierPassed e -> out.putLong(32).putLong(e.requestNanos()).putLong(e.index());
          case SwapListed e -> out.putLong(17).putSwap(e.swap());
        };
    return complete.bytes.toByteArray();
  }

  static HistoryEvent decode(ByteBuffer in) {
    long time = in.getLong();
    int code = (int) in.getLong();
    return switch (code) {
      case 1 -> new Started(time, (int) in.getLong());
      case 2 -> new Identified(time, in.getLong());
      case 3 ->
          new Restored(time, in.getLong(), in.getLong(), readAddedField(in), readAddedField(in));
      case 4 -> new SnapshotTaken(time, in.getLong());
      case 5 -> new ViewInstalled(time, in.getLong(), in.getLong(), in.getLong(), readIds(in));
      case 6 -> new RolesChanged(time, readIds(in), readIds(in), readAddedField(in));
      case 7 -> new SwapRequested(time, readString(in));
      case 8 -> new SwapReported(time, in.getLong(), readSwap(in));
      case 9 -> new SwapReturned(time, readSwap(in));
      case 10 -> new Resolved(time, readMessageId(in), Resolution.valueOf(readString(in)));
      case 11 -> new LeaveRequested(time);
      case 12 ->
          new Terminated(
              time, new Termination(Termination.Cause.valueOf(readString(in)), readString(in)));
      case 13 -> new IndexSkipped(time, in.getLong(), in.getLong());
      case 14 -> new SequenceSkipped(time, in.getLong(), readMessageId(in), in.getLong());
      case 15 -> new Finished(time, addComponents(in, readModules(in)));
      case 16 ->
          new Restarted(
              time, in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong() != 0);
      case 40 -> new NameOpened(time, in.getLong(), in.getLong(), readString(in), in.getLong());
      case 41 -> new RetirementRequested(time, readString(in));
      case 42 ->
          new NamedSend(
              time,
              in.getLong(),
              in.getLong(),
              in.getLong(),
              NamedSend.Stage.valueOf(readString(in)));
      case 43 ->
          new NamedDelivery(
              time, in.getLong(), in.getLong(), readString(in), in.getLong(), in.getLong());
      case 17 -> new SwapListed(time, readSwap(in));
      case 30 -> new Ticked(time, in.getLong(), in.getLong());
      case 31 -> new TimeDecreased(time, in.getLong(), in.getLong(), in.getLong());
      case 32 -> new BarrierPassed(time, in.getLong(), in.getLong());
      default -> throw new IllegalArgumentException("unknown history event type " + code);
    };
  }

  private static long readAddedField(ByteBuffer in) {
    return in.hasRemaining() ? in.getLong() : HistoryEvent.NOT_RECORDED;
  }

  /** Returns a list backed by {@code in}, because boxed views of a large group fill the heap. */
  private static List<Long> readIds(ByteBuffer in) {
    int count = (int) in.getLong();
    int offset = in.position();
    in.position(offset + count * Long.BYTES);
    return new AbstractList<>() {
      @Override
      public Long get(int index) {
        return in.getLong(offset + Objects.checkIndex(index, count) * Long.BYTES);
      }

      @Override
      public int size() {
        return count;
      }
    };
  }

  private static String readString(ByteBuffer in) {
    byte[] bytes = new byte[(int) in.getLong()];
    in.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static MessageId readMessageId(ByteBuffer in) {
    return new MessageId(in.getLong(), in.getLong());
  }

  private static SwapRecord readSwap(ByteBuffer in) {
    String id = readString(in);
    String requester = readString(in);
    List<ModuleSpec> modules = readModules(in);
    var state = SwapRecord.State.valueOf(readString(in));
    long index = in.getLong();
    String reason = readString(in);
    return new SwapRecord(id, requester, addComponents(in, modules), state, index, reason);
  }

  private static List<ModuleSpec> readModules(ByteBuffer in) {
    List<ModuleSpec> modules = new ArrayList<>();
    for (long remaining = in.getLong(); remaining > 0; remaining--) {
      ModuleKind kind = ModuleKind.valueOf(readString(in));
      modules.add(new ModuleSpec(kind, readString(in), readParameters(in), readString(in)));
    }
    return modules;
  }

  /** The components end the event, because the histories of earlier releases lack them. */
  private static List<ModuleSpec> addComponents(ByteBuffer in, List<ModuleSpec> mainModules) {
    List<ModuleSpec> modules = new ArrayList<>();
    for (ModuleSpec main : mainModules) {
      List<ModuleSpec.Component> components = new ArrayList<>();
      for (long remaining = in.hasRemaining() ? in.getLong() : 0; remaining > 0; remaining--) {
        components.add(
            new ModuleSpec.Component(
                readString(in), readParameters(in), readString(in), readString(in)));
      }
      modules.add(
          new ModuleSpec(
              main.kind(), main.name(), main.parameters(), main.artifactHash(), components));
    }
    return modules;
  }

  private static Map<String, String> readParameters(ByteBuffer in) {
    Map<String, String> parameters = new HashMap<>();
    for (long remaining = in.getLong(); remaining > 0; remaining--) {
      parameters.put(readString(in), readString(in));
    }
    return parameters;
  }

  private static final class Output {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final ByteBuffer scratch = ByteBuffer.allocate(Long.BYTES);

    Output putLong(long value) {
      bytes.writeBytes(scratch.putLong(0, value).array());
      return this;
    }

    Output putString(String value) {
      byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
      putLong(encoded.length).bytes.writeBytes(encoded);
      return this;
    }

    Output putIds(List<Long> ids) {
      putLong(ids.size());
      ids.forEach(this::putLong);
      return this;
    }

    Output putMessageId(MessageId id) {
      return putLong(id.senderId()).putLong(id.sequence());
    }

    Output putSwap(SwapRecord swap) {
      return putString(swap.id())
          .putString(swap.requester())
          .putModules(swap.modules())
          .putString(swap.state().name())
          .putLong(swap.index())
          .putString(swap.reason())
          .putComponents(swap.modules());
    }

    Output putModules(List<ModuleSpec> modules) {
      putLong(modules.size());
      for (ModuleSpec module : modules) {
        putString(module.kind().name())
            .putString(module.name())
            .putParameters(module.parameters())
            .putString(module.artifactHash());
      }
      return this;
    }

    Output putComponents(List<ModuleSpec> modules) {
      for (ModuleSpec module : modules) {
        putLong(module.components().size());
        for (ModuleSpec.Component component : module.components()) {
          putString(component.name())
              .putParameters(component.parameters())
              .putString(component.artifactHash())
              .putString(component.service());
        }
      }
      return this;
    }

    private Output putParameters(Map<String, String> parameters) {
      putLong(parameters.size());
      parameters.forEach((name, value) -> putString(name).putString(value));
      return this;
    }
  }
}
