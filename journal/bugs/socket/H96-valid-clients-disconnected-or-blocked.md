# H96: valid socket clients were disconnected or blocked

**Found by** two models that tested 0.4.0 on real processes, without a fault.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A client with 1,000 names got `PROTOCOL_VIOLATION` for its only request | Each acceptance queued a frame for each name, and those counted as unread replies | A batch has one `NAME_ACCEPTED` for each name. Openings and closures have a limit of their own, 16 MiB, which only a further opening checks | `NameResultsTest` |
| After 262,144 refused numbers with gaps, the next repetition was `OUT_OF_ORDER` for ever | The guard merged ranges at its limit, and waited for the unused numbers between them | It drops the second-highest range instead | `NumberGuardTest` |
| An `array` of 2 MiB in Python's `send_named` ended the connection | `len` counts items | The client counts bytes. `send_snapshot` had the same mistake | `test_array_is_measured_in_bytes` |

Each test failed without its fix. The three scripts that showed it hold, and so do their controls.

**Wrong first idea.** Merging the acceptances is not enough: the closures of 4,096 long names alone exceed the 512 KiB for replies.

**Cost.** Beyond 262,144 ranges, the guard does not notice a client that omits one of the dropped numbers from its repetition. That client was told `REFUSED`, and a new number still cannot pass the highest refused one.
An exact guard needs unbounded memory for a sender that never repeats. A client that leaves the results of over 32,768 openings unread can now be disconnected; that queue had no bound.
