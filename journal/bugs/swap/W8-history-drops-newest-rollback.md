# W8: a full history dropped the newest automatic rollback

A model-run test of modules ran 512 signed swaps, an automatic rollback and one more swap. The rollback was missing, and
511 older records remained.

The history forgot the entry with the earliest expiry, and an automatic rollback has the expiry 0. It now forgets the
oldest entry that is either unsigned, or has the earliest expiry of the signed ones. The report suggested giving the rollback
the highest expiry instead, which would not have repaired stored entries.

The test is `SwapHistoryTest.automaticRollbackLeavesTheHistoryInItsTurn`. The fix has no cost.
