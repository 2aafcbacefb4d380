# O4: a correct module was rolled back, and faulty ones stayed

A model-run test of modules showed all three cases on real processes.

## One cut link rolled back `direct`

The leader blamed a multicast module when half of the nodes depended on repair. Its only evidence about the network was the
loss of slots, which take other links.

While the leader doubts the module, it now has each voter probe the nodes to which routes have sent, on the connections of the
blocks (`LinkChecker`). Time counts against the module only while all probes are answered. After a failed check the nodes forget
their measurements, which would otherwise outlast the cut. Probing all pairs was not built, because it opens every link of a
large group. Our first version restarted the 2 s whenever no check had passed yet. A module that drops blocks then stayed,
because it gets each leader demoted within about that time. The cost: a faulty multicast module stays while such a link is cut, and repair carries its traffic.
The group cannot tell that case from a correct module beside the cut link, since both send by repair, and undoing a correct swap is the worse error.
The manual had promised that rollback, so it is open as O4. In the first 60 s the [probation](../../decisions/module-comparison.md) now rolls such a module back,
because its blocks are late in most lanes. `multicastModuleThatDropsBlocksAfterItsProbationIsRolledBackBesideACutLink` is the expected failure.

## A faulty order module stayed beside a distant voter

A round trip above 50 ms excused a missed deadline, and any output in time reset the count of excuses. Never resetting it would
roll back correct modules under repeated pauses. The leader now also measures round trips when the module orders in time, and
counts the misses at which no voter was slower than its own minimum (`RoundTripHistory`).

## A takeover forgot a fault

The only record was in the delegate's memory. The leader now orders the node and the time of a local failure into the
installation. An expiry in checkpoints, as the report suggested, would have changed the state ten times a second for an hour, so
the record has the leader's wall clock. Older files lack the field, which defaults to empty.

The tests are in `FaultAccountingTest`.
