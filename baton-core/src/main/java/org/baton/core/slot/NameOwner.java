package org.baton.core.slot;

/**
 * One ownership of a name. It outlasts its member.
 *
 * @param id tags its runs. Each opening takes a higher one than all before
 * @param requestId identifies the opening within the member
 * @param openedNumber the name's last number at the opening
 * @param writerId the ownership that had sent {@code openedNumber}, or that had created the name.
 *     So it is also the last number of each earlier ownership from that one on
 */
public record NameOwner(
    long id, String name, long memberId, long requestId, long openedNumber, long writerId) {}
