# H112: the group waited for a laggard that consumed nothing

**Found by** a model that ran `mass_rejoin_400` on 40 machines. 17 hosts were killed, and removed after 1.8 s. The others then delivered nothing for 6 s, until a rejoined host was evicted that
lagged by 30 s and had lost the archives of its gap.

**Cause.** In an overload, senders wait for a laggard that has half of the group's rate. Three things were wrong:

- The rate was the average since the voter was last current. A joiner that never had been, and any laggard of a new coordinator, counted from the origin of the clock, and so always had half.
- An average over minutes hides that a laggard has stopped.
- The crash filled the window for a moment. Waiting then kept it filled, so the overload could not end.

**Fix.** The rate counts for the last one to two seconds. The group waits only if its overload has lasted as long as the lag, or 30 s.

**Tests.** Three cases of `LagPolicyTest`, one for each cause, fail without the fix.

**Cost.** A host that was already 30 s behind gets no help in the first 30 s of an overload. In a memory-only group it may then be evicted.
