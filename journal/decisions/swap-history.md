# Requests that run once, and rollbacks that go one way

## Problem

The history was the last 128 records, looked up by id alone. Model-written tests found four wrong answers:

| Steps | Result |
| --- | --- |
| Swap with an id, and roll back with the same id | `COMPLETED`, and nothing was rolled back |
| Swap, roll back, fail 128 dry runs, and submit the first signed request again | It ran again |
| Install a jar twice and roll back, or roll back twice | The unwanted jar was active |
| Swap away from a jar, replace the authority, and roll back | No member could join |

## At most once, with bounded state

| Option | Outcome |
| --- | --- |
| Keep every id | Not built. Each joiner receives the state in one frame of 4 MiB. |
| Keep an id until its signature expires | Not built. The replicated state would need a clock, and a leader's wrong one would forget ids early. |
| Sign the state's version into the request | Not built. `Credentials.sign` needs no connection, and the signed bytes are frozen. |
| Keep the latest expiry of all forgotten requests, and reject unknown ones up to it | Chosen. It is 8 bytes, and compares only signed values. |

The danger is a signer whose clock is ahead: forgetting its request would reject everyone else's. So the history forgets
the entry with the earliest expiry, and a member refuses an expiry that is over a day ahead. It now takes 128 such requests
to block others, for at most a day.

Swaps and rollbacks that changed modules have 512 entries of their own, ten years of weekly swaps. A request may have 12 KiB,
so our first version could exceed the joiner's frame; each category now also ends at 1 MiB. Without security a request has
no expiry, and its id is protected only while it is in the history.

## One wrong clock

Each member refused an expired request, and one refusal aborts. A member whose only objection is the time now waits, and
follows once half of the voters have approved. That needs no new command, because approvals are replicated. A vote on
expiry would have aborted truly expired requests sooner than the 20 s timeout, but the submitting member already rejects
those. What remains: a submitting member with a wrong clock rejects valid requests, and prints its time.

## Rollback

A rollback was a swap, so it made the unwanted module both the next rollback's target and the automatic fallback. It now
forgets that module. A stack of predecessors was not built: two operators who each roll back would go back two versions.
A module that replaces itself keeps its predecessor.

## Jars after a change of authority

| Option | Outcome |
| --- | --- |
| Abort a rollback whose jar has no valid signature | Not built. It fails when it is needed most, and misses the active jar and the automatic fallback. |
| The rollback request signs the jar's hash | Not built. It has the same two gaps. |
| No member checks the signature of an installed jar | Not built. A member key could forge the approvals, and run code on every member. |
| A starting member skips the signature of the jars in its first state | Chosen. |

The price: a member key, or write access to an archive, can now run code on a starting member. Before, that needed an
operator's signature, even an expired one. A joiner that trusts only the new authority has nothing with which to verify the old one.
