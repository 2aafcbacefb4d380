package org.baton.core.member.attachment;

import java.util.function.Supplier;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.member.delivery.SlotBacklog;
import org.baton.core.member.send.SendQueue;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.service.MemberReport;

/** What a member's connection to its node uses of the rest of the member. */
public record MemberPort(
    Supplier<MemberReport> report,
    SendQueue sendQueue,
    DeliveryQueue deliveryQueue,
    Supplier<JarLibrary> library) {
  public SlotBacklog backlog() {
    return deliveryQueue.getBacklog();
  }
}
