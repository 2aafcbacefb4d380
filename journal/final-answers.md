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

## What the simulator checks

`AnswerPoller` asks every running member each 20 ms, also while it restarts the group or has no majority. The checker compares each final resolution with
all later deliveries, and each listed outcome with what the applications received. `PlantedBug.PROVISIONAL_STATE_IS_FINAL` takes the fix of the
provisional generation out, and random seeds must find it. With the poller alone, they had not after ten minutes. The schedule lacked a power loss
*inside* a provisional generation that had started without the longest archive, which `PowerLosses` now adds.
