# Bug 287: a trade that needs netting waits for one member's hostile night

**Known issue.** A member that fills its spare room makes a stranger's circle up to 308 s late as a business day starts, and so any trade that is not funded. The aim is 4 s. No ending changes.

**Cause.** The clock finishes one moment before the next, and windows mix all members' trades.

**Not mended.** No quota can tell that member from an honest one with a large night. [funded-trades.md](../funded-trades.md#options) has what we weighed.

We tried taking away the surcharge on trades in spare room, so that a block gets through more of them. The test's circle was then 6 s late, and not 10 s. That is still too late with a sixteenth of the room, and the surcharge is what keeps transfers on time in a night.

Version 4 now [decides knots apart](../a-shorter-decision.md#knots), so a circle that falls due with the gridlock is booked first. One that falls due later still waits for the whole moment. Of the 54 s that the budget counts for a gridlock of a million, the decision is 17, and the drain that follows 29.

[A wider meaning of funded](../hostile-nights.md#a-strangers-circle-designed-and-not-built) would let chains and circles overtake. One member's gridlock now makes the circle 94 s late.

**Test.** `TestOneHostileMemberAtMidnightDelaysAStrangersCircleByAtMostFourSeconds`, with a sixteenth of the room. `BenchmarkHostile/one-at-midnight` has all of it.
