# Bug 273: a bare quorum with far-apart clocks takes up to 18 s to answer a real desk

**Found by.** A review of the fault tests that changed with [the signing time](../signing-time.md). Four tests of how soon a bare quorum resumes had been given desks that put no time in their signatures. Both clients do put it there.

**How it showed.** With desks that sign with their time, three of the four exceed their limit of 5 s:

| Test | Seeds over 5 s | Worst |
|---|---|---|
| `TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSeconds` | 1 of 20 | 5.7 s |
| `TestABareQuorumThatNeedsALeafsClockResumesWithinFiveSeconds` | 3 of 10 | 5.5 s |
| `TestAFalseRefusalDoesNotSilenceATrueOne`, on seven validators | 3 of 6 | 17.7 s |

**Cause.** Every odd ticket kept to one interval after its parent, so that slow clocks could accept it. Half the time such a ticket was the lowest, and won, though its block was dated before the stall and skipped all that had been signed since. That went on until an even one happened to win.

**Fix.** A ticket's block is dated as late as its contents need, and no longer jumps to its proposer's clock unless the chain has stalled. An odd one keeps to the timetable only once a lower ticket has had its try.
Of 120 seeds, two more had two tickets for one iteration, which split the relays. The lower index now wins such a tie.
That went too far. With no ticket ever jumping, an idle chain with `--force-emergency` stayed at the start of its first day, 14 hours behind. So even tickets yield only for eight heights after an emergency block, and otherwise jump as before.

**Cost.** If the chain's time lags and every quorum needs a slow clock, as in bug 272, a height takes a timeout more.

**Test.** All four tests have desks that sign with their time again.
