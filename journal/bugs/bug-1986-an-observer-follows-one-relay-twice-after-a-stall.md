# Bug 1986: after a stall, an observer can follow one relay at both of its addresses

**Open.** Found by an independent model-run test of the third fix of [bug 1968](bug-1968-an-observer-never-reached-a-standby.md), which caused it. No release has it.

**How it shows.** A relay's first machine stands by, and passes calls on. After a stall of 10 s, an observer holds two streams to it for a minute or two. That can keep its member's fourth observer out. Nothing is wrong or lost.

**Cause.** A stall makes an address count as failing, and a failing one doesn't keep its relay's other address out.

**No fix has been tried.** A stream could end at its greeting if the other address has one already. The fix that caused it stays, since without it an observer could take 52 s to reach the only standby that served it.

**Test.** `TestARelayIsNotFollowedAtBothOfItsAddressesAfterAStall` is expected to fail.
