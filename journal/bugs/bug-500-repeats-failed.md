# Bug 500: the same command, run again, failed

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `cancel` said "nothing to cancel", and `approve` that nothing awaits it. `deliver` with `T+2` after `add-holiday`, and a withdrawal after `assign`, got `ref already used`.

**Cause.** Each worked its ref or its terms out from the present ledger.

**Fix.** `drafts.Leeway` records which terms came from the ledger, and a first use that differs only so is the answer. `cancel` and `release` give their target's receipt if that has the wanted ending. `approve` finds its receipt in the feed.

**Cost.** Under a used ref, `T+2` after a new holiday is taken for a repeat of an earlier `T+3` for the same day.

**Test.** `TestACommandThatWorkedWorksAgainThoughTheLedgerHasChanged`.
