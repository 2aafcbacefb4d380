# W37: under `LC_ALL=C`, commands printed `?` for other characters

**Found by** a model that tested 0.4.0 as an operator.

**Symptom.** Under cron, `tail` and `archive read` print `Z?rich ?5`, and exit with 0. So does `member --check`, and a data directory with such a name gives an `InvalidPathException`.

**Cause.** The output used the locale's encoding, and the JVM decodes file names and arguments with it.

**Fix.** Both output streams are UTF-8, and the formatter has lost its charset. `bin/baton` replaces an ASCII locale with `C.UTF-8`, because no JVM option sets the encoding of file names.
Another locale, such as a Latin-1 one, stays, since its file names would otherwise change their meaning.

**Test.** `DistributionTest.readsAndPrintsUtf8InTheCLocale`. With 0.4.0, that config file fails with the `InvalidPathException`.
