# Followers set the rate of slots too

## Problem

With the [batch interval](batching.md), a delivery on `four_hosts.json` took 1.25 to 1.31 CPU-s per million, against 1.17 to 1.23 in release 0.3.0.
`one_machine_400.json` delivered 231,000 of 300,000 messages/s.

The interval was twice the leader's time for a slot, so cheaper code only made more slots. It ignored the 36 followers, which each wake for every slot.
