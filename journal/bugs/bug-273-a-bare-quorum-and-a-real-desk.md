# Bug 273: a bare quorum with far-apart clocks takes up to 18 s to answer a real desk

**Known issue.** No answer is wrong.

**Found by.** A review of the fault tests that changed with [the signing time](../signing-time.md). Four tests of how soon a bare quorum resumes had been given desks that put no time in their signatures. Both clients do put it there.

**How it showed.** With desks that sign with their time, three of the four exceed their limit of 5 s:

| Test | Seeds over 5 s | Worst |
|---|---|---|
| `TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSeconds` | 1 of 20 | 5.7 s |
| `TestABareQuorumThatNeedsALeafsClockResumesWithinFiveSeconds` | 3 of 10 | 5.5 s |
| `TestAFalseRefusalDoesNotSilenceATrueOne`, on seven validators | 3 of 6 | 17.7 s |

**Likely cause,** which was not traced: that of bug 272. Blocks resume in time, but are dated before the stall, and so skip what was signed since.

**Test.** `TestABareQuorumWithFastClocksAnswersARealDeskWithinFiveSeconds`.
