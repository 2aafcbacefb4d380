# Restart from a local checkpoint

**Problem.** A restarted gateway downloaded the whole state, although it had almost all of it on its own disk. [The guide](../../docs/checkpoints.md) describes the result.

| Question | Decision | Rejected |
| --- | --- | --- |
| What identifies the state | A [position](subscribers.md#positions) | An index. After a forced restart, or in a new group with the same name, it continues foreign state |
| When it is loaded | Through a callback, after a source has confirmed the position and sent the first entries | Before the join. Each application would then have to undo a state that the group refuses |
| Who reads the history | The cursor and feed of subscribers, on the member's own connections | A subscription inside the joiner. It needs a second credential, and a handover at the admission |
| When the replay runs | In place of the snapshot's restore, up to the admission. The ordinary catch-up follows | Before the admission. The joiner would chase the live stream without a fixed end |
| If the history ends during the replay | A snapshot, as for any joiner | Failing the join. The retry would offer the same checkpoint |

The member does not compare the cost of the replay with that of a snapshot. It knows neither the size of the state nor the cost of the callbacks, and the application knows both.
