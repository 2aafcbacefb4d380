# H2: a module that echoes its messages stopped the group

A model-run test of swaps installed a sequencer that gossips one notice, without the check for repeats. On two CPUs the three
members lost their majority for 14 to 39 s at a time. Nothing was rolled back, and the swap back failed in 3 of 4 runs.

## Cause

A module's frames shared the control connection and its queue of 16 MiB with probes, votes and slots. The only limit,
200,000 calls in 100 ms, was above what the thread could process.

## Options

| Option | Outcome |
| --- | --- |
| A lower rate limit | Not built. The right rate depends on the machine and the link |
| A third connection | Not built. It costs half as many handshakes again, and the frames would still fill the receiver's thread |
| Fail the module when its queue overflows | Not built. A paused peer would fail a correct module on every host |
| A window for each instance and peer, with a fault only after much progress under a backlog | Built, as `ModuleFrames` |

The receiver keeps no state: it echoes a mark that follows each half window. Losses and takeovers therefore need no handling.

Reading for the same mistake found two more cycles. A module that sends to itself kept the call queue from emptying, and stayed
below the rate limit on a slow thread; the limit's window now lasts until the queue is empty. A multicast module that raises a
route's attempt at each hop circulates every block until its release; it now fails after 32 copies per node.

## Tests and cost

`ModuleMistakeTest` has all three cycles, and `ServiceStackTest` the slow thread. Our first version never failed the module. We guessed
that the threshold was too high, and halved it in vain. The marks had the transport's module id, which the member side has too, so
they never reached the node side.

A module now sends at most 512 small messages per round trip to a peer. A frame of the stack can still wait behind one window,
or behind one message of 1 MiB.

A trial used to end before an echo reached the limit, so a dry run could be `validated`, and the test had stopped demanding otherwise. A module now passes
its trial only without a backlog to most of its peers, and the test demands the abort again, on fast and on slow links. With that rule alone, the
longer echo made the live log open a recovery on slow links. So a trial also fails as soon as such a backlog has doubled over two windows. A backlog
after a pause shrinks, and one slow peer is no majority.
