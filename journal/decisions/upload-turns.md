# How a source shares its uploads

**Problem.** A snapshot's donor had no limit on receivers ([H87](../bugs/restart/H87-one-donor-serves-all-joiners.md)). A history's source had a
limit without turns ([H101](../bugs/flow/H101-three-readers-occupy-an-archive.md)).

| Option | Result |
| --- | --- |
| Refuse further receivers, which retry | The diagnostic patch: the founder sent 4.4 copies instead of 22. It is the rule that caused H101. A joiner of 0.4.0 fails after 8 refusals |
| Reserve a free upload for the longest refused receiver | Not built. The upload idles until that receiver's next retry, for up to 500 ms |
| **Hold the request, and answer `Preparing`** | Chosen: 4.1 copies. A turn starts without a round trip. Release 0.4.0 already waits on that message, so it needs no feature level |
| Share the link by chunks | Not built. It bounds the memory, but all receivers finish last, so donors do not multiply |
| A fixed tree of learners | Not built. A slow parent delays its subtree, and each promotion reorders the learners |
| Relay one snapshot while it arrives | Not built. It would save a restore for each level, but suits only the joiners that were admitted before it was taken |

**One uploader for each host.** Ten members with two receivers each would share one link among 20, so the founder's host would serve most of the
group again. All joiners therefore ask the same member of a host.

**No starvation.** A snapshot's rank is the slot of the joiner's admission, so a move to another donor costs no turn. One turn in four ignores the
ranks. A long upload stops counting, because its receiver's link may be the slow one. Four times the limit bounds the memory: 20 windows of 2 MiB for a donor.

**Finding donors.** Asking random learners would cost a TLS handshake for each miss. A busy donor names its last eight receivers instead.
