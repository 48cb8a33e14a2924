# Bug 218: an observer took a fork for a lie if calls were slow

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** In its test, where each list of handovers took 2 s, and the rival was five epochs back. The observer rested each relay of the other chain as a liar, and neither halted nor told anyone. It followed no false block.

**Cause.** The search that [bug 162](bug-162-a-fork-hidden-behind-a-handover.md) brought makes up to a dozen calls, one after another and each on a new connection, and has 5 s for all.

**Fix.** If a call has taken 200 ms, the next is made as well, unless that would ask for all handovers. Giving each call 5 s would have let a liar hold one of the observer's three streams for a minute. The search checks no handover's signatures any more, so the further calls cost no pairings. The fork that it finds is verified as before.

**Cost.** A slow relay has several calls at once. A relay that can't answer one call in 3 to 5 s still shows no rival, as it gives no handover. If the chains parted in the older half of their epochs, it may have to answer two calls in that time.

**Test.** `TestAnObserverFindsARivalHandoverThoughEachCallIsSlow`
