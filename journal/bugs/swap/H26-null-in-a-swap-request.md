# H26: a null in a swap request terminated the member

A model-run test of the clients passed a null parameter value to `Member.swap`. The protocol thread failed when it encoded the
request. A null id did the same. An empty id timed out, because the stack uses it for "no swap".

The constructors of `ModuleSpec` and `SwapRequest` now refuse every null and an empty id, in the caller's thread. The test is in
`SwapRequestTest`.
