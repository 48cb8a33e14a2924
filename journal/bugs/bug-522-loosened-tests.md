# Bug 522: tests were loosened

**Found by** an independent model-run review of the tests and documents.

**How it shows.** 19 tests and checks were loosened with no replacement as strict. Five failed with their old limits.

**Put back.** The client finds an archive with no retry, and the test of a new archive on a bucket has its old deadlines. The poll's test awaits every node again. [Bug 512](bug-512-weights-hardly-counted.md) has the mempool's tests.
The judge's budget of work counts the chain's heights again, and not each validator's own. Every trial of `TestSmallTrials` runs with leaves again, and also without.

| Test | Now |
|---|---|
| The fork's amendments | Each is sent once, to a relay of its own chain |
| The flood of replays | It goes on until two blocks' worth have been read |
| The only holder of a batch | The test fails if its junk is too little to hide the batch |
| The tutorial's coupon, by messages | It has one day again |
| The client's backlog | It sends single instructions again |
| The console's stall | It is tried again only if it began at a height that has no iterations |
| The checker's cut-offs | The load has cash again, and the replay judges it |
| The checker's flooders | Their trades are in the load. Only a flooder's may be `too many open instructions` |
| The checker's archives | They still get 120 s to mend a lost disk, but all must then have done so |
| Bug 37's signing time | [Bug 112](bug-112-a-poll-outvoted-right-clocks.md) has the test without one, which is expected to fail |
| The night's 60 s | Both checkers still allow it. It is [bug 666](bug-666-a-night-takes-over-ten-seconds.md) |

**Open.** Two tests have their old limits again, and are expected to fail. Both are about wasted work.
`TestAfterAPowerCutWhatWasStoredIsOrderedOnce` counts signatures that are checked afresh. `TestLargeAnswersThatAreSecondsLateAreSeldomAskedForAgain` counts 157 requests where 150 are allowed. Asking less often would slow the fetch of a batch whose answer is truly lost.

The leaf whose relays are all down still has a stake of 100. With 999 it has too many relays for that case to be set up.

A third joined them with protocol version 4, which gives a test's batches other digests. `TestNorDoesItDrownWithOtherDigests` counts 25.7% of duplicates where 25% are allowed. The test with the first digests stays.

A fourth is about the roll call. Since [a roll is sent only every 1.5 s](../leads.md), it can be nine heights old with short blocks, and its test was changed to allow that. `TestARollIsAtMostThreeHeightsOldThoughBlocksAreShort` is the old test. It finds a roll five heights old, and is expected to fail.

A fifth is about the judge of budgets, which takes a leaf for a stranger until the relay has sent it something. It had come to wait a block interval for that, in every run. It is now as it was, but for `crowd-tallies` on the defaults. There relays read 187 messages, where 161 are allowed, from a leaf that they take as a guest and first write to 1.6 s later. A guest may be read 449 times, so this is the judge's rule and not the specification's. `TestARelayReadsOnlyAStrangersQuotaFromALeafThatItHasSentNothing` is that run with the old judge, and is expected to fail. Going by when the first message was sent, and not by when it arrived, cleared only four of the ten links.
