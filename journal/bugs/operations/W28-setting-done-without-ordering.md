# W28: `config set` and `undrain` said "done" without being ordered

**Found by** a model that tested the operator's tools of 0.4.0, on real processes.

**How it showed.** Two of four disks hung. `config set archive-members 2` and `drain h3` exited with 4, and their reverts with 0. When the disks recovered, the group had
two archives and a drained host. Also, setting `archive-members` to the founding value did not override the value of joiners.

**Cause.** The member succeeded as soon as its own durable state had the value. That state lags the executed one while disks hang, and the group's in a partition.
The transition also skipped a value that was in force. By reading, a third fault had the same effect: a paused member with the request in its socket applied it to
whatever revision it found when it resumed, also after the command had succeeded elsewhere and had been reverted.

**Fix.** `SettingRequest` passes a barrier, applies only to the revision that the operator's command names, and succeeds once its own change is durable. At another revision
the command repeats the request, so only a command that still runs can follow a later change. From level 3, a value in force is recorded too.
See [the decision](../../decisions/ordered-settings.md).

**The other commands.**

| Command | Result |
| --- | --- |
| `upgrade finalize` | The level never falls, so a durable state with it is a current answer. Its command names the epoch |
| `evict` | It names a member's id, which is never reused, and waits for the durable departure |
| `upgrade finalize`, settings | A refusal by a second member said "nothing changed", although the first might have submitted the request. That is exit code 4 now |

**Tests.** Four in `GroupSettingsTest`, from `revertFollowsAChangeThatIsNotDurableYet` on.

**Cost.** A barrier and one more poll of 100 ms for each command. `history` lists repeated values.

**Left at level 2.** A value in force cannot advance the revision there. It follows every ordered change, but voids none that is still on its way, and does not override joiners.
A member of 0.4.0 that gets the request answers as before.
