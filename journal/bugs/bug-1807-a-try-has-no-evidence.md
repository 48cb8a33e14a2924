# Bug 1807: a standby that is cut off is still tried, and can make a row late

**Found by** the simulator, while [bug 1803](bug-1803-a-vain-try-makes-rows-late.md) was mended.

**Open.** It is mended for outages of under 30 s.

**How it showed.** A needed relay's standby can't reach its peers, and another relay's ledger nodes are out. If they return during a try, rows wait for the rest of its 4 s. At the end of an outage of over 10 s, a row waited 11.2 s, and 7.7 s with no standby.

**Cause.** A ledger node can't tell its own cut from its peers' outage, and a standby called no peer.

**Fix.** After 1 s of trouble the validator has the standby knock: it opens a bare connection to each other relay's ledger port and validator, and hangs up. It is tried only once enough stake has answered. A validator answers even while its ledger nodes are down or stand by, so two standbys that need each other (bug 637) are tried as early as before. The way back from a try needs no knock.

On real processes the case of bug 1803 now has no takeover, and waits 3.2 to 3.8 s, as it does with no standby. An outage of 10 s had two takeovers before, and has none.

**Cost.** One more message on the link, between builds that support version 5. In trouble, a standby makes two connections a second to each relay until it is answered. One that its peers can call, though it can't call them, takes over after 30 s instead of 2 s.

**What is left.** That last resort is still blind. If an outage ends during it, a row waits 11 to 12.4 s instead of 7 s. Without it, such a standby would never take over, and the chain would stall until an operator came. A knock also passes if a firewall shuts only the peer's ledger port to the standby.

**Not chosen.** Validators could tell each other that their ledger nodes are down. That changes messages between relays, and says nothing when those are paused or cut off instead.

**Tests.** `TestACutOffStandbyMakesNoRowLateAtTheEndOfALongOutage` and `TestAStandbyWhoseKnocksGoUnansweredIsTriedOnlyAsALastResort`. `TestAnUnfitStandbyMakesNoRowLateInAnotherTrouble` now allows no takeover at all. `TestACutOffStandbyMakesNoRowLateAfterAnOutageOfHalfAMinute` is expected to fail.
