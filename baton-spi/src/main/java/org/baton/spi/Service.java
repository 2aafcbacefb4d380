package org.baton.spi;

/**
 * The typed contract through which modules talk. It has three parts, each a public interface:
 *
 * <ul>
 *   <li>A <b>request</b> goes to the one bound provider. While none is bound, it waits in order.
 *   <li>A <b>reply</b> goes to the one {@link Listener} that the request named, on this member or
 *       on another.
 *   <li>A <b>notification</b> goes to all subscribers on this member.
 * </ul>
 *
 * <p>A {@code void} method is asynchronous: the call joins the member's FIFO queue, and runs after
 * the calling handler has returned. Handlers are therefore never concurrent and never re-entered. A
 * request method with a result is a <b>query</b>: it has no side effect and is answered at once, so
 * it does not yet reflect requests that are still queued.
 *
 * @param <Q> the requests and queries
 * @param <R> the replies, or {@link None}
 * @param <N> the notifications, or {@link None}
 */
public record Service<Q, R, N>(
    String name, Class<Q> requests, Class<R> replies, Class<N> notifications) {

  /** Stands for a part that a service does not have. */
  public interface None {}

  /** Defines a service that is named after its request interface. */
  public static <Q, R, N> Service<Q, R, N> of(
      Class<Q> requests, Class<R> replies, Class<N> notifications) {
    return new Service<>(requests.getSimpleName(), requests, replies, notifications);
  }

  @Override
  public String toString() {
    return name;
  }
}
