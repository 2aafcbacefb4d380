# Who proposes slots, and what an order module owns

## Problem

The order module held the turn, and only its holder could put a command into the log. Three outages followed,
and `ControlIndependenceTest` showed each before the change:

- A module that held each turn for 200 ms or more delayed or stopped acceptance, and was not reliably rolled back.
- A module that never proposed also blocked the swap that would have replaced it.
- Under `rotating-sequencer`, a member that stopped being a coordinator could keep the turn. When the coordinators
  then crashed, messages still flowed, so nobody opened a recovery and nobody was removed.

The third did not reproduce from its report, a 1 s pause of the leader, in over 600 simulated runs. A demoted
member passes the turn on. It needs a coordinator that is displaced without a demotion, which happens when the
leader's whole host is paused and later restored.

## Decision

The leader proposes every slot, and `core.relay` carries them. A module provides `Agreement`, and the leader
copies its own instance's output into the log. `model/endorser.pml` checks that no output breaks a guarantee.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| A leader is demoted by a command | It stops proposing, and its successor opens a round | Proposing until the successor is ready. That is the third outage again |
| Who gets offers | The coordinators | Every member. A reader of shared memory sees a block only once it is ordered, and 397 members would pay for an output that nobody uses |
| Relays after a change of roles | The proposer marks the copies that must be forwarded | An overlay per roster, which needs the retiring instances that a swappable module had |
| A block that a view change leaves partly ordered | Its other runs are dropped, and their senders repeat them | Completing it first, which must know beforehand whether a command will end the epoch |
| A slot's runs | One cut, and spans that refer to its lanes by index | Ranges with block ids, which repeat a 10-byte writer id each |
| Evidence against a module | A probe of all eligible voters in the middle of the missed deadline | The health table, which learns of a pause from the swappable detector |
| Traffic for a trial in an idle group | The leader writes empty runs to its live lane | Synthetic headers, whose ids would differ between coordinators or name no voter |
| Repair in the SPI 1 adapter | Each private slot repeats all lane positions | Fetching lost slots |

The command pool keeps its expiry. With a fixed proposer it acts only while there is none, and then it keeps an
old demotion from being ordered late.

## Measurements

Simulator, seed 1, one run each, 1 ms links, memory-only, 400 members on 40 hosts and otherwise one per host. Latency
is the median over 21 single messages to the last member, so it counts hops. Frames are at 2,000 messages/s.
The simulator charged no CPU time, and CPU on real processes was not measured.

| Module | Members | Latency before, ms | After | Frames/s before | After |
| --- | --- | --- | --- | --- | --- |
| `sequencer` | 7 | 5.3 | 5.2 | 24,551 | 24,501 |
| | 40 | 5.3 | 5.3 | 117,223 | 117,253 |
| | 400 | 9.3 | 9.3 | 400,645 | 400,168 |
| `rotating-sequencer` | 40 | 5.3 | 6.2 | 110,253 | 118,037 |
| | 400 | 10.2 | 9.4 | 373,420 | 396,703 |
| `multi-paxos` | 40 | 5.3 | 7.3 | 117,630 | 122,203 |
| | 400 | 9.3 | 11.3 | 403,302 | 396,688 |
| `timestamp-merge` | 40 | | 8.0 | | 114,562 |
| | 400 | | 11.1 | | 396,360 |

`multi-paxos` now pays two hops for its own quorum. Under `timestamp-merge`, five senders won 158 to 236 of 1,000
simultaneous sends, with clocks up to 100 µs apart.

## What went wrong

- A new Paxos leader resent chosen entries with their old ballots, so a lagging acceptor never caught up. A thousand
  random seeds passed, because the deadline masks a stalled module. `MultiPaxosTest`, which has no stack, found it on
  its second seed.
- The adapter had no limit on undecided slots, so a module that passed the turn to itself looped in zero time.
- Waiting for a missing block excused a miss, so a module that named unwritten blocks was never rolled back. The
  probe's replies now carry each writer's position.
- A null check on the executed slot made a planted bug crash instead of breaking an invariant, and the search for it
  failed after 2,000 seeds. With the position passed in, seed 18 finds it.
- One voter with round trips above 50 ms excused every miss, for good. It now excuses 30 in a row, which outlasts any pause.
  Counting the later ones as ordinary misses failed: they replaced the only healthy leader by a member that was paused 97% of
  the time, and acceptance stalled. They now roll the module back under the same leader.

## Open

- Beside a voter with round trips above 50 ms, a module that orders one run in time per 30 misses is never rolled back.
- `timestamp-merge` interleaves the runs of many blocks. Its slot size and decompression cost at full load are not measured.
