# Bug 1541: in a night, an earlier release undid a hold that had settled

**Found by** an independent model-run test of the core.

**How it showed.** A member's `RELEASE` awaited its turn. Its room to wait then filled up, so its later `HOLD` was carried out at once, and settled. The clock reached the release, and the trade settled.

**Cause.** A hold without room overtakes the clock, and nothing ended the releases that it had passed.

**Fix.** From protocol version 5, such a hold cancels its member's waiting releases of that trade. An index of those, which is not stored, finds them without a search. Other requests no longer overtake: see [bug 1448](bug-1448-two-members-stopped-the-settlement-clock.md).

**Cost.** One more entry in memory for each release that waits. **Versions up to 4 keep the bug.**

**Test.** `TestScripts`, with the script `releases`.
