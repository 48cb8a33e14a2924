# Bug 284: one member's spare room delays everyone's dated trades at midnight

**Known issue.** A member that fills its 2^20 places of spare room with a gridlock makes a stranger's funded dated payment 160 s late, as a business day starts. The aim is 4 s. No ending changes, and immediate transfers don't wait.

**Cause.** The clock finishes one moment before the next, and the moment has all of those trades.

**Not mended.** A limit on what one member may have falling due at once would have to be about 25,000 trades, and would refuse an honest member's night. [settlement-clock.md](../settlement-clock.md#two-targets-that-we-still-miss) sketches how a covered trade could overtake the moment.

**Test.** `TestOneHostileMemberAtMidnightDelaysAStrangerByAtMostFourSeconds`, with a sixteenth of the room. `BenchmarkHostile/one-at-midnight` has all of it.
