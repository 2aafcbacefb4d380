# A daemon exited instead of rejoining during a certificate renewal

**Found by** a model-run test of the operator's tools. A renewal had replaced `member.pem` but not yet the key, and the member was evicted.
The daemon exited with 2.

**Cause.** Each incarnation loads the credential files, and `MemberDaemon` treated an exception of any incarnation as an invalid setting.

**Fix.** Only the first incarnation's exception ends the daemon. A rejoin is retried every second, and each new cause is logged once.
Keeping the previous credentials would rejoin sooner, but would not cover a locked data directory or a busy address.

**Cost.** The daemon is no member until the files are valid.

**Test.** `test_daemon_retries_a_rejoin_until_its_credential_files_are_valid` in `test_daemon.py`.
