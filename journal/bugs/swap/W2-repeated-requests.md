# W2: a repeated swap request had a wrong outcome

A model-run test of modules found both cases.

| Case | Cause | Fix |
| --- | --- | --- |
| A completed request, repeated after 15 minutes, returned `REJECTED` | The member checked the signature before the history | A request that fails authorization gets its record, if its id is known. Any caller can read that record in the status anyway |
| Without security, a request ran again after 512 other swaps | Only a signature's expiry protected a forgotten request | The history keeps a 62-bit digest of each forgotten unsigned id |

Callers choose ids freely, so bounded state cannot tell every new id from every old one. We considered forgetting the oldest
digests, which runs a request twice again, and a Bloom filter, which rejects ever more new requests at random. We chose a refusal:
after 65,536 digests, the group takes only signed requests. Dry runs leave no digest.

Tests: `SwapRequestTest` and `SwapHistoryTest`. The cost is up to 10 bytes of state for each such request, in a field that
older files lack and that defaults to empty.
