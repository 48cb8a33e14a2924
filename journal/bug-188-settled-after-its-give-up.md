# Bug 188: a postponed trade settles after its give-up time

**Known issue.** In a backlog, a dated trade's first try can be postponed past its give-up time, and it can then settle on cash or bonds that came only afterwards. Take only its receipt as proof that it has lapsed, or cancel it. A day of over 24,576 trades takes up to a minute, so give them more than that before they give up.

**Found by.** A tester of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it, on real processes.

**How it showed.** A payment was postponed in time, and settled 6.9 s after its give-up time, on cash that came only then. Another settled 98 s after it, in a jam that has since been mended.

**Cause.** A trade that awaits its date is never overdue, so that it gets its first try. A postponed trade keeps that step.

**Fix.** Undone. We made a postponed trade lapse at its time, which took the promised first try from thousands: [bug 214](bug-214-held-back-until-it-lapsed.md). To try next: note in the snapshot whether a trade was short when it was postponed, and lapse only those.

**Test.** `TestAPostponedTradeDoesNotSettleAfterItsGiveUpTime`, which is expected to fail.
