# Bug 500: the same command, run again, failed

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `cancel` said "nothing to cancel", and `approve` that nothing awaits it. `deliver` with `T+2` after `add-holiday`, and a withdrawal after `assign`, got `ref already used`. An operator's `replace-key` was undecided, and failed at the member's own observer even at first.

**Cause.** Each worked its ref or its terms out from the present ledger. `replace-key` read the history with the old key, and waited for a block that the observer no longer gets.

**Fix.** `drafts.Leeway` records which terms came from the ledger, and a first use that differs only so is the answer. `cancel` and `release` give their target's receipt if that has the wanted ending. `approve` finds its receipt in the feed. `replace-key` asks with the new key, and makes do with its own block.

**Cost.** Under a used ref, `T+2` is taken for a repeat of any instruction for the day that it meant then, however that day was given. A few bytes of state for each holiday.

**Test.** `TestACommandThatWorkedWorksAgainThoughTheLedgerHasChanged`, `TestAKeysReplacementNeedsNoLaterBlockAndIsFoundAgainAfterAChangeOfTheTable`.

**The first fix was wrong,** as an independent model-run test showed. After an added holiday, `T+2` was taken for a repeat of `T+1`, and the cash left a day early: the two can have the same terms, and differ only in whether the holiday or the instruction came first. So from protocol version 3 the ledger keeps the height at which each holiday was added, and a repeat counts its days by the calendar of its first use. Signing times would have needed no state, but a desk's slow clock would have brought the wrong answer back. A holiday of version 2, or one that entered while the first use was on its way, counts as known, so such a repeat gets `ref already used` with the first receipt. A repeated `cancel` that awaits the other side now waits as the first did. `TestOnlyTheWordsThatGaveADateRepeatItWheneverHolidaysWereAdded`, `TestACancelThatIsRunAgainAnswersAsTheFirstWould`.
