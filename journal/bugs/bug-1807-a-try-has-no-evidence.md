# Bug 1807: a standby that is cut off is still tried, and can make a row late

**Found by** the simulator, while [bug 1803](bug-1803-a-vain-try-makes-rows-late.md) was mended.

**Open.**

**How it shows.** A needed relay's standby can't reach its peers, and another relay's ledger nodes are out. If they return during a try, rows wait for the rest of its 4 s. At the end of an outage of over 10 s, a row waited 11.2 s, and 7.7 s with no standby. After one of 2.5 s, 3 seeds of 100 had a row at 10.2 s. In the one that we traced, the relay that had returned then made a try of its own.

**Cause.** A ledger node can't tell its own cut from its peers' outage, and a standby calls no peer.

**Tried.** Uneven turns, which mended the case of bug 1803. A later first try would make rows late after a real cut (bugs 616 and 637), where they already wait up to 7.5 s.

**Left to try.** Validators could tell each other that their ledger nodes are down, which would stop a try with evidence. That changes their messages.

**Test.** `TestACutOffStandbyMakesNoRowLateAtTheEndOfALongOutage`, marked as expected to fail.
