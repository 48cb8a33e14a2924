# Bug 500: the same command, run again, failed

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `cancel` said "nothing to cancel", and `approve` that nothing awaits it. `deliver` with `T+2` after `add-holiday`, and a withdrawal after `assign`, got `ref already used`. An operator's `replace-key` was undecided, and failed at the member's own observer even at first.

**Cause.** Each worked its ref or its terms out from the present ledger. `replace-key` read the history with the old key, and waited for a block that the observer no longer gets.

**Fix.** `drafts.Leeway` records which terms came from the ledger, and a first use that differs only so is the answer. `cancel` and `release` give their target's receipt if that has the wanted ending. `approve` finds its receipt in the feed. `replace-key` asks with the new key, and makes do with its own block.

**Cost.** Under a used ref, `T+2` after a new holiday is taken for a repeat of an earlier `T+3` for the same day.

**Test.** `TestACommandThatWorkedWorksAgainThoughTheLedgerHasChanged`, `TestAKeysReplacementNeedsNoLaterBlockAndIsFoundAgainAfterAChangeOfTheTable`.

**Partly undone,** after an independent model-run test of the fix. After an added holiday, `T+2` was taken for a repeat of `T+1`, and the cash left a day early. Only dates that fall due on the same day now count as the same, so `TestTPlus2IsARepeatThoughAHolidayHasBeenAdded` is expected to fail. A true fix must know when each holiday was added. A repeated `cancel` that still awaits the other side fails too.
