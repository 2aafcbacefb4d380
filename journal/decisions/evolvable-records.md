# Records that can gain fields

## The problem

In 0.1.0, `Codec` wrote a record's components back to back. One more field in `GroupState` changed the
wire, the snapshots and the segments at once, and needed a full stop and a migration. Three things made
that worse:

- An operator's signature covered `Codec` bytes of live types. Joins and rollbacks verify it again, so any
  change to the codec or to `ModuleSpec` would have invalidated every retained jar.
- A channel's address was its position among the module's listeners, timers included. A fixed module's id
  was its position in the order of installation.
- A jar's SPI version had to equal the member's.

## Options

Each figure is one encoding plus one decoding, from a Java record to a `byte[]` and back to a record. The
schema libraries include that mapping, because the protocol keeps and compares immutable records. The
messages have the shapes of a decision, a slot that cuts 8 lanes, and a view of 400 members. Protobuf has
`fixed64` for the random ids.

| Option | Decision | Slot | View | Decision, ns | Slot, ns | View, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0, which cannot evolve | 9 B | 135 B | 21,304 B | 48, 51, 41 | 365, 463, 314 | 72, 73, 73 |
| **A length before each record** | 11 B | 147 B | 21,707 B | 58, 49, 58 | 528, 411, 510 | 69, 77, 84 |
| Protobuf 4.36.2 | 9 B | 152 B | 22,899 B | 144, 136, 151 | 960, 972, 1,251 | 105, 108, 126 |
| SBE 1.33.2 | 48 B | 228 B | 21,318 B | 27, 25, 39 | 112, 140, 162 | 44, 41, 52 |

Method: thread CPU time on an AMD EPYC, JDK 25 with `bin/member.options`, three alternating JVM runs for
each option, each the median of 7 batches after 5 for warm-up. Every run checked its round trips. Other
work kept about 20 of the 32 cores busy, so differences below a quarter mean little.

We chose the length. It costs one byte for most records.

- **SBE** is the fastest, by 0.4 µs for a slot, and evolves by the same rule: append only. But its small
  messages are 1.5 to 4 times as large, and it has no unions, which `List<Command>` needs.
- **Protobuf** can also remove and reorder fields, and other languages could read our files. It takes twice
  the CPU time on the small messages.
- With either, a field is three edits: the schema, the record and the mapping in both directions. And `Codec`
  would have to stay, because module jars use it.

The price is that a dead field stays, at one byte, until a new version or variant replaces its record.

One zero byte already was the encoding of 0, `false` and every empty container, and it now also is a record
without fields. So a missing field is read from one zero byte, and defaults needed no code for each type.

An unknown variant could be skipped too, since it has a length. We reject the message instead: a member
that skipped one `Command` of a slot would derive another state than its peers.

## Does the bytecode generator gain?

It was first measured only in whole runs ([wake-up-cost.md](wake-up-cost.md)). The same benchmark, with the
length, and with the generator replaced by a loop over the components:

| Compiler | Layout | Decision, ns | Slot, ns | View, µs |
| --- | --- | --- | --- | --- |
| C2 | Generated | 58, 49, 58 | 528, 411, 510 | 69, 77, 84 |
| C2 | Method handles | 123, 157, 147 | 933, 1,162, 964 | 85, 106, 97 |
| C2 | Reflection | 173, 129, 189 | 1,090, 932, 1,358 | 110, 84, 109 |
| C1 | Generated | 245, 153, 222 | 1,807, 1,218, 1,296 | 188, 145, 121 |
| C1 | Method handles | 339, 366, 335 | 2,435, 2,425, 2,016 | 178, 193, 146 |
| C1 | Reflection | 518, 427, 469 | 3,416, 2,897, 2,540 | 236, 216, 193 |

The suspicion was that the optimizing compiler would close the gap. It does not: the generator halves the
time of the frequent messages, so it stays. The first use takes 50 to 93 ms with any of the three. We did
not measure the effect on a whole member again.

## Old files

| Option | Verdict |
| --- | --- |
| Convert a directory when a member opens it | Needs twice the space and a crash protocol of its own, and `archive read` must not write. Not built |
| Read old bytes into the live records, with an annotation on each newer field | Ties the live records to the old ones for good. Not built |
| Frozen copies of the old records, and one mapping | Chosen. A change to a live record breaks the mapping at compile time |

The signed statement is frozen in the same way, with explicit numbers in place of enum ordinals.

The fixtures hold groups at rest. To cover a crash inside a change, we ran the simulator of 0.1.0 once, with
five groups of 3 to 7 members, through founding, joins, a crash, a restart and leaves, under load. We copied
all disks whenever a file appeared or vanished or a member record changed: 920 images. Both versions then
started all members from each image. Both restarted from the same 905, at the same index, which was never
below the last accepted one, and accepted a new message. The other 15 precede the group's first record.

**A mistake.** The version in a file's preamble has no checksum. That was harmless while a reader accepted
one version. With two, one flipped bit turns 3 into 2, and the file would pass its inspection and then be
decoded with the wrong layout. The test that flips every byte missed it, because it always flips bit 1. A
model-labelled review found it. From version 3 on, each record's checksum covers the version.

## Blocks apart from slots

Archive 2 stored in each slot every block that had one of its runs. That was rare waste while a cut ordered
whole blocks. An order by timestamps spreads a block over several slots, and would write it as often.
Archive 3 stores a block once per segment, for 40 bytes more per block, and still with one write call per
slot. Slots name blocks by file offset, so a reader needs no index, and keeps only the blocks since the last
slot. The writer forgets a block when all its runs are used.

## Addresses

Fixed modules, their copies in a trial, and the channels of all built-in code now state their ids. A hash of
the message type's name would have needed no edit at all, but would have made each rename a wire change.

A jar's channel needs no id, because every member runs the same jar. We first left those channels numbered
together with the timers. But the adapter for SPI 1 adds its own timers to the jar's module, so their number
would have been part of the wire again. Listeners without an id are now numbered for each service.
