# H21: a seed's second address blocked the restart

**Found by** a model-run test of the operator's tools, on real processes.

Three machines had an IPv4 and an IPv6 address, listened on the first, and named each other as seeds. After an
orderly shutdown, all waited for the IPv6 addresses, their own included.

**Cause.** A view of one needs every seed, and that was checked for each address of a seed's name.

**Fix.** A seed has answered once all addresses of its larger family have, or of either if both are equally large.
One answer for each name would be too weak, because a name can stand for all members. A name for one IPv4-only and one
IPv6-only machine looks like one machine, and now needs only one of them. Founding still needs every address.

**Test.** `RestartSetupTest.restartNeedsOneAddressFamilyOfASeed`.
