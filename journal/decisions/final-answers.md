# Every final answer, and why no crash changes it

Several bugs had one cause: an interface read the executed state, which a restart can undo. This is a model-labelled review of all such answers.
"The gate" is `DurabilityGate`. It releases a slot once a majority of the archives have synced it, and every unforced restart recovers such a slot.
In a memory-only group it releases decided slots, which every surviving majority has. A forced restart is excepted throughout.

| Answer | Java API | Local socket | CLI | Why it holds |
| --- | --- | --- | --- | --- |
| Accepted | `multicast`, `getAcceptedSequence` | The same result | `send` | Set by the gate. Nobody can send in a provisional generation |
| Refused | `multicast`, `offer` | The same | `send` | The message was never queued |
| A message, view, role change, swap or restart at an index | Callbacks | Their frames | `tail` | Queued by the gate. A provisional generation has none. A replay starts only once a majority of the archives hold its end |
| `DELIVERED`, `NEVER_DELIVERED` | `resolve` | `RESOLVE` | | The departure has passed the gate, at or after its generation's first view. The filter drops a departed sender's runs, and an identity never returns |
| `SENDER_UNKNOWN` | `resolve` | `RESOLVE` | | The sender is missing from a state that is later than the query. The departures only move on |
| A swap's outcome | `swap` | | `swap`, `rollback` | The future waits until the gate has released every change of the history |
| A rejection before the order | `swap` | | `swap`, `rollback` | That submission never entered the log. It says nothing about an earlier one with the same id |
| Outcomes, modules and departures | `getStatus` | `STATUS` | `history`, `status`, metrics, events | `FinalState` and the event log follow the gate |
| The durable index | `getStatus` | `STATUS` | `status` | The end of the last released slot |
| Joined; restarted | `whenJoined`, `forceRestart` | The first view | `archive force-restart` | They follow the first view's callback. A forced restart is reverted only while its archive lacks that view |
| `LEFT` | `leave`, `onTerminated` | `TERMINATED` | | The gate has released the removal. The only voter has no removal, and waits for its own sends and its view |
| `EVICTED`; removed | `onTerminated` | `TERMINATED` | `evict` | The removal is decided. A crash that undoes it ends the generation, and with it every identity |

These are not final, and are documented as a member's current knowledge: `Unknown`, `PENDING`, `PREPARING`, and the view, roles and
`orderedIndex` of `getStatus`.

## In a view of one

"A majority of the archives" is then one directory. The end mark covers every released slot, so after a *truncation* the restart waits, whatever the answer was.
An *old copy* has its own mark. A group that has never had a second archive [cannot detect it](../bugs/restart/L13-last-member.md#what-no-member-can-tell-apart). A shrunk group
detects a copy from before its last view, and must give no new answer in that view:

| Answer in a shrunk group | After a restart from a copy of that view |
| --- | --- |
| Accepted, a message, the durable index | None is new: sends are refused, and the record has the index at the commit |
| `DELIVERED`, `NEVER_DELIVERED` | They follow from those messages. The restart adds the record's departures |
| A completed or validated swap | None is new. This was [L19](../bugs/restart/L19-swap-in-view-of-one.md) |
| A swap that the view's preparation aborts | The restart aborts it too, with another reason |
| The view of one; `LEFT`, `EVICTED` | The record has them, and the generation's end removes every identity |
| **An automatic rollback** | **It can be undone.** The module runs again, and is rolled back if it fails again. Refusing the rollback would leave a faulty module in place for the second member |
| The record of a swap that raced with the preparation, and was aborted in its first slot | It can vanish from the history. The swap took no effect in either case |

## What the simulator checks

`AnswerPoller` asks every running member each 20 ms, also while it restarts the group or has no majority. The checker compares each final resolution with
all later deliveries, and each listed outcome with what the applications received. `PlantedBug.PROVISIONAL_STATE_IS_FINAL` takes the fix of the
provisional generation out, and random seeds must find it. With the poller alone, they had not after ten minutes. The schedule lacked a power loss
*inside* a provisional generation that had started without the longest archive, which `PowerLosses` now adds.
