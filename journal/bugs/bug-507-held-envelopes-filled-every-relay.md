# Bug 507: one member's held-back envelopes filled every relay

**Found by.** An independent model-run test of the core's ordering.

**How it showed.** A member sent each relay 419 valid envelopes whose expiries were 2 s apart. Every relay then refused everything, even the operators' `suspend`.

**Cause.** Those envelopes [stayed held back for hours](bug-508-staggered-deadlines-all-expired.md). They counted in no member's share, and filled the 128 MiB that all share.

**Fix.** No member may have more of that memory than it leaves free. And a relay takes nothing more to hold back from a member while it holds 512 KiB for it, times its weight.

**Cost.** One member can use half of a relay's memory, and not all. A large file of what has just expired waits at its desk.

**Test.** `TestWhatIsHeldBackCountsAgainstItsSenderAlone`, `TestOneMembersRepeatsLeaveMemoryForOthers`.
