# Bug 110: a relay that poses as a forwarder is read at four blocks an interval

**Known issue.** A faulty relay that dresses its replays as batches which it only passes on, or as answers, can make the others read about 12 MB a second that they then drop. On machines with little to spare, relays with 29% of stake can stall transfers in that way. No answer is wrong. The operators' remedy is to take those relays' stake away.

**Found by.** A developer, during the work on bug 74.

**How it showed.** By argument, as [bug 74](bug-74-replays-collapse-the-chain.md) was mended, and then in the mempool's model. Before that there was no limit at all.
We then played bug 74's case, with 24 relays on 8 cores, and had the attackers put another's name on each batch. **215,890 rows of 240,000 had no answer** after 60 s. So that bug's fix stops only a liar that sends replays as its own.

**Cause.** An honest relay also sends what is dropped: another's bundle that has come by a second way, a proposer's repacked or rare batches, a late answer, or a batch for a relay that has no room. A faulty batcher chooses its forwarders, so it can make any of them send copies.
A limit as low as a lane would thus let it get honest relays left unread, which is worse. So such messages have a limit of their own, which doesn't follow stake, and a liar can make its messages look like them.

**Fix.** None yet. We held what a relay passes on to twice its lane, and in a run of slow heights under `replay` an honest proposer was left unread. So each cause needs a way for an honest relay to stop. A warning could tell a forwarder to pass nothing on to this relay for a while, and a request could excuse only one answer. The limit could then be the lane.
The price is that an attacker could turn forwarding off, so that batches came only once they were announced.

The *stop* that mended bug 74 could carry that warning. We did not extend it, since a liar would only take the next of these ways, and all must be closed together.

| The liar sends | What an honest relay needs, if that is to count against it |
|---|---|
| Batches under another's name | A stop of its own for what it passes on, or each slow height would stop its proposers' own batches too |
| Bundles, false or true | A forwarder must send no relay more at once than is excused. Today liars can have it send 8 MiB, and then 64 MiB a second |
| What it has announced, and was then asked for | A request must say how many bytes the lane has room for, since a listing gives no sizes |
| Anything that was once requested, or is final | Requests must be remembered for each relay, and excuse one answer each. Today they are remembered by digest, and a liar that lists 8,192 batches has them all forgotten, which excuses any batch for 30 s |

A lower limit for all alone won't do. These attackers send 1.4 MB a second each, which is less than an honest forwarder may.

**Test.** `TestARelayThatSendsFalseBundlesWithoutPauseIsReadNoFasterThanItsLane` and `TestARelayThatSendsReplaysUnderAnothersNameIsReadNoFasterThanItsLane`
