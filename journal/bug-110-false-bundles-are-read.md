# Bug 110: a relay that poses as a forwarder is read at four blocks an interval

**Known issue.** Each faulty relay can make the others read and hash about 12 MB a second that they then drop. None of it is checked, stored or put in a block, but many such relays can make transfers late on machines or links that have nothing to spare. The operators' remedy is to take those relays' stake away.

**Found by.** A developer, during the work on bug 74.

**How it showed.** By argument, as [bug 74](bug-74-replays-collapse-the-chain.md) was mended, and then in the mempool's model. Before that there was no limit at all. We have not measured a wait.

**Cause.** An honest relay also sends what is dropped: another's bundle that has come by a second way, a proposer's repacked or rare batches, a late answer, or a batch for a relay that has no room. A faulty batcher chooses its forwarders, so it can make any of them send copies.
A limit as low as a lane would thus let it get honest relays left unread, which is worse. So such messages have a limit of their own, which doesn't follow stake, and a liar can make its messages look like them.

**Fix.** None yet. We held what a relay passes on to twice its lane, and in a run of slow heights under `replay` an honest proposer was left unread. So each cause needs a way for an honest relay to stop. A warning could tell a forwarder to pass nothing on to this relay for a while, and a request could excuse only one answer. The limit could then be the lane.
The price is that an attacker could turn forwarding off, so that batches came only once they were announced.

**Test.** `TestARelayThatSendsFalseBundlesWithoutPauseIsReadNoFasterThanItsLane`
