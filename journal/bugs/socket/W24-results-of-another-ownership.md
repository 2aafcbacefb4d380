# W24: a name's result described another request

**Found by** two models that tested 0.4.0 on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A client that repeated `OPEN_NAME` read `FENCED` and "nothing delivered", while its order was delivered: 19 of 20 attempts | Frames identify a name. The overtaken opening was closed after its successor had opened | The daemon reports nothing for an opening that is replaced before its answer. The Python and C clients send no second opening while one is unanswered. See [the decision](../../decisions/repeated-openings.md) |
| `NAME_ACCEPTED` covered a number that was refused as `NAME_NOT_OPEN` | The opening ownership did not record the refusal | It does. Numbers up to the opened one are repetitions, and block nothing |
| A retirement in a gap took effect, and reported `FENCED` | Any later owner was taken for a fence | A later owner's opening number that is not above this owner's accepted one proves a retirement. Otherwise the reason is the new `UNKNOWN` |
| An opening that was overtaken, and whose successor retired in the same durable batch, failed as `TOO_MANY_NAMES`. Only read in the code, and shown by a unit test | The second slot overwrote what the first had shown | That is kept while the table has room |

**Limits.** After a gap, the table does not say who retired the name, so `RETIRED` means that the group has forgotten this owner's numbers. An exact answer needs a record of each retirement.
An opening in a gap that ends with a full table and without the name reports `TOO_MANY_NAMES`, although it may have been overtaken and retired. That member owns nothing in either case.

**Tests.** `NameResultsTest`, `NameOutcomeTest`, `test_opening_is_sent_again_only_after_its_answer` in Python, and `test_repeated_opening_shares_the_answer` in C. Each symptom's test failed without the fix.
The three scripts that showed it hold, and so do their controls. The random seeds do not check the reason of a retirement.

**Cost.** A named send through the socket reads one more volatile field. The C client searches its names linearly at each opening and closure.
