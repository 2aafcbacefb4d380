package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** What one incarnation of a member recorded. Bulk data stays in the sink's storage. */
public final class History {
  private final List<HistoryEvent> events = new ArrayList<>();
  private final long id;
  private final DeliveryLog deliveries;
  private final SendLog sends;
  private final LatencyLog latencies;

  History(List<ByteBuffer> sinkSegments) {
    List<ByteBuffer> segments = List.copyOf(sinkSegments);
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.EVENTS,
        (segment, offset, length) -> events.add(EventCodec.decode(segment.slice(offset, length))));
    id = findFirst(HistoryEvent.Identified.class).map(HistoryEvent.Identified::id).orElse(0L);
    deliveries =
        new DeliveryLog(
            segments,
            findFirst(HistoryEvent.Restored.class).map(HistoryEvent.Restored::index).orElse(0L));
    sends = new SendLog(segments);
    latencies = new LatencyLog(segments, List.copyOf(deliveries.getSenders().keySet()));
  }

  private History(History original, List<HistoryEvent> newEvents) {
    events.addAll(newEvents);
    id = original.id;
    deliveries = original.deliveries;
    sends = original.sends;
    latencies = original.latencies;
  }

  /** Returns a copy with the same identity, deliveries and sends. */
  public History withEvents(List<HistoryEvent> newEvents) {
    return new History(this, newEvents);
  }

  static boolean hasStarted(List<ByteBuffer> segments) {
    List<Integer> offsets = new ArrayList<>();
    RecordStream.forEachRecord(
        segments, RecordStream.Type.EVENTS, (_, offset, _) -> offsets.add(offset));
    return !offsets.isEmpty();
  }

  /** Returns the member's {@link Peer#id()}, or 0 if it died before it had one. */
  public long getId() {
    return id;
  }

  public int getMemberIndex() {
    return ((HistoryEvent.Started) events.getFirst()).memberIndex();
  }

  public long getStartNanos() {
    return events.getFirst().timeNanos();
  }

  public List<HistoryEvent> getEvents() {
    return Collections.unmodifiableList(events);
  }

  public <E extends HistoryEvent> List<E> getEvents(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public <E extends HistoryEvent> Optional<E> findFirst(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  public DeliveryLog getDeliveries() {
    return deliveries;
  }

  public SendLog getSends() {
    return sends;
  }

  public LatencyLog getLatencies() {
    return latencies;
  }

  @Override
  public String toString() {
    return "member " + getMemberIndex() + "#" + Long.toHexString(id >>> 40);
  }
}
