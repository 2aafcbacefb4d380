package org.baton.simulator.cluster;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.MessageId;

/**
 * Counts the unnamed messages of each sender from 1, as the checker expects. Requests with names
 * take sequences in between.
 */
final class UnnamedSequences {
  private final Map<Long, List<Long>> sequencesBySenderId = new HashMap<>();

  /** Returns a member whose sequences are those counts. */
  Member wrapMember(Member member) {
    long id = member.getSelf().id();
    List<Long> sequences = new ArrayList<>();
    sequencesBySenderId.put(id, sequences);
    return (Member)
        Proxy.newProxyInstance(
            Member.class.getClassLoader(),
            new Class<?>[] {Member.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "offer" -> addSequence(sequences, (long) invoke(member, method, arguments));
                  case "getAcceptedSequence" -> countUpTo(id, member.getAcceptedSequence());
                  case "resolve" -> member.resolve(restoreId((MessageId) arguments[0]));
                  default -> invoke(member, method, arguments);
                });
  }

  /** Returns {@code message} with its count as its sequence. */
  Message wrapMessage(Message message) {
    long count = countUpTo(message.sender().id(), message.sequence() - 1) + 1;
    if (message.number() != 0 || count == message.sequence()) {
      return message;
    }
    return (Message)
        Proxy.newProxyInstance(
            Message.class.getClassLoader(),
            new Class<?>[] {Message.class},
            (_, method, arguments) ->
                method.getName().equals("sequence") ? count : invoke(message, method, arguments));
  }

  /** Returns an application that passes the results of {@link #wrapMessage} to {@code target}. */
  Application wrapApplication(Application target) {
    return (Application)
        Proxy.newProxyInstance(
            Application.class.getClassLoader(),
            new Class<?>[] {Application.class},
            (_, method, arguments) ->
                method.getName().equals("onMessage")
                    ? invoke(target, method, new Object[] {wrapMessage((Message) arguments[0])})
                    : invoke(target, method, arguments));
  }

  private static long addSequence(List<Long> sequences, long result) {
    if (result < 0) {
      return result;
    }
    sequences.add(result);
    return sequences.size();
  }

  private long countUpTo(long senderId, long sequence) {
    int index =
        Collections.binarySearch(sequencesBySenderId.getOrDefault(senderId, List.of()), sequence);
    return index < 0 ? -index - 1 : index + 1;
  }

  private MessageId restoreId(MessageId id) {
    List<Long> sequences = sequencesBySenderId.getOrDefault(id.senderId(), List.of());
    return id.sequence() < 1 || id.sequence() > sequences.size()
        ? id
        : new MessageId(id.senderId(), sequences.get((int) id.sequence() - 1));
  }

  private static Object invoke(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
