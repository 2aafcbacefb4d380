# O10: a failed lookup was cached for 10 s

**Found by** a model's reading of the documented limits.

**Symptom.** In an application that had resolved any name before its first member, one failed lookup delayed a reconnection for longer than an eviction takes.

**Cause.** The JDK fixes the policy of its cache at the first lookup, and has no call that bypasses or clears it.

**Fix.** The cache's key is case-sensitive, and host names are not. After a failure, the member looks the name up once more, in one of up to 63 spellings that
rotate in 15 s. Calling `getaddrinfo` or Netty's resolver instead would bypass the application's own resolver provider.

**Cost.** A name that does not resolve takes two lookups. A name with few letters has few spellings, so two letters can still wait 5 s.
A case-sensitive resolver gains nothing. Our first test failed for that reason: it used `jdk.net.hosts.file`.

**Test.** `NameCacheTest`, with the JDK's real cache.
