# Limit: a retired table's keys look like the table

**Known issue.** A fork halts nobody once so many keys have been replaced that under a third of stake still has those that signed it. And a node that was away, and hears first from someone with a retired table's keys, can be shown a false chain. An observer that hears from both halts. Destroy retired keys, and after a long absence compare the node's newest block with another's.

**An old fork.** In one run the chain forked under table 1, and a quarter of stake was left on the shorter side. The longer side has since replaced most of its keys. That quarter now shows its seals.
In another run nothing forked. The quarter is malicious, and has gathered the keys that were replaced, and has made the same seals with them. The others see the same in both runs. If they halt in the first, retired keys and under a third of stake halt them in the second.

So a seal counts only while [a third of the present stake has signed it](../docs/specification/protocol.md#a-fork). A certificate has over two-thirds, so that lasts until about half of its signers have gone.
That line has a price too. An honest validator may sign Seal for a block that then loses. If it and faulty validators hold a third of the present stake, retired keys could later complete that seal, and halt the network. Nothing would be reversed.

**A node that was away** knows only table 1. In one run table 1 is still in force, and a quorum of it answers the node, which must then go on within seconds. In another those keys have retired, an attacker has them, and the true chain's answers are slower.
The node sees the same in both. What can be taken back is: it withdraws an alarm once it has the handovers. A block that it has made final can't be.

**An observer** is such a node too, and no wait is long enough for every run. It waits 5 s for honest relays. It also assumes that a quorum's keys aren't gathered within five minutes of their retirement.
Some such time is needed, since at the newest block the news of a handover and a forgery by its old table can come in either order.

If it does hear both, it may have two successions of tables, each sealed by table 1. Either is the true one in some run, and by each the other was forged with retired keys. Counting relays doesn't help, since the keys that would tell who answers are the ones in doubt.
So it halts, and whoever has those keys and runs a relay can halt it. With the next table's keys too, they can instead give it the true change at a false height, so that it refuses true blocks and stalls. Give it a copy of `handovers/` from a node that you trust.

`TestAnObserverThatIsShownTwoSuccessionsOfTablesBelievesNeither` shows the halt. `TestAForkIsProvenWhileAThirdOfStakeStillHasTheKeysThatSignedIt` shows where the line is.
