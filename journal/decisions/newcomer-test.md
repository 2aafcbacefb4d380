# The newcomer test

## Problem

The manual's samples are tested one by one, in a checkout. This trial follows it from the README, with only the distribution.

## Method

A model that had not written Baton performed the trial, at commit 83900bf8. It read no source, test or journal entry, apart from the build files that the first step needed. It extracted the
distribution outside the checkout, and used an empty Maven repository and four CPUs of a busy machine. No person took part.

| Task | What was done | Result |
| --- | --- | --- |
| Build | `bin/package` | **Failed.** After the fix, 77 s |
| Run a group | `baton demo`. `cluster up` with 5 members at 2,000 messages/s, a swap and a rollback | Worked. The cluster started in 14 s, and the swap command took 3.8 s |
| Embed a member | A new Maven project with `baton-embedded`. One member joined the local cluster. Three processes with state founded a group and sent 1,000 messages each | Compiled and ran at the first attempt. All three had the sum 3,000 |
| Write a module | An order module that interleaves the senders of each period, unlike the manual's | Compiled at the first attempt. `module verify` passed 20 of 20 seeds |
| Swap it in | A dry run, a swap with a parameter and a rollback under traffic, and a swap in the embedded group | Worked. A misspelled parameter aborted the swap, and the reason listed the valid names |
| Subscribe | `tail --from oldest` and `--from live --json`. `Baton.subscribe` on both groups, checking that the indexes are consecutive | Worked |

## Findings

| What stopped or misled | Cause | Change |
| --- | --- | --- |
| `bin/package` failed in Javadoc, so no distribution could be built | Since 5e83433c, `baton-protocols` has a second source root that only the compiler knew. The tests assemble the archive without the `release` profile | Javadoc gets both roots |
| A joiner warned that it "refuses sends until a second member joins", although it was that member | It executes the founder's view of one before its own | Only a voter warns. A first fix asked `Membership.contains`, which includes learners; the new case of `SoleVoterTest` caught that |
| No page led from an empty project to a running program | The parts were on three pages, and the recommended `pom.xml` has another artifact than the table beside it | A section of the installation page has the steps |
| The local cluster's group name, credentials and seeds had to be guessed for a program | Only the commands' defaults were documented | The operations page names them |
| `module verify` printed nothing for 4 minutes, and took 9.4 CPU minutes where the tutorial said 3 | We did not find out how much of that the busy machine explains | The tutorial has the measured time, and a shorter range of seeds |
| The README and some pages name `bin/verify`, `mvn -pl` and the journal, which the distribution lacks. It had `bin/build-level`, which needs a clone | | The installation page says so, and the script is excluded |
| An embedded member has 9 MB of Bouncy Castle on its class path, unlike `baton member` | `Baton.createCredentials` needs it | Documented. Without those jars, three members joined, sent, and loaded a signed jar |

## Not changed

- `module verify` has no progress output.
- Without a control run, the summary of a scenario prints `without swaps none ms`.
- The sources jar of `baton-protocols` lacks the consensus classes, which are in `examples/atomic-broadcast`.

One error was the tester's own: it copied `repository/` into a directory, and passed that directory instead of its child as `maven.repo.local`. The manual's command is right.
