# Bug 139: a proposer reads and checks the replays that it is offered

**Ended by [lanes](../lanes.md):** what is offered enters by its lane, where replays have only the express credit. The test is `TestAProposerReadsLittleOfTheReplaysThatALiarOffers`. What follows is about the mempool of `96af0dd7`.

**It was a known issue.** A faulty relay can make each proposer fetch and check 4 MB of replays, and old batches besides, whatever the limits on replays say. On machines with little to spare, that can make transfers late. No answer is wrong. The operators can take that relay's stake away.

**Found by.** A developer, during the work on [bug 110](bug-110-false-bundles-are-read.md).

**How it showed.** In the mempool's model, one liar offered 128 batches, and the proposer read 12.8 MB and checked 63,000 replays.
In bug 74's case, each attacker offered every honest proposer 64 full batches. 6,560 rows of 240,000 were late, with 13.2 s at worst, and none went unanswered.
We tried no larger offers, though a proposer takes 1,024 batches without a claim, and more that are said to have one.

**Cause.** A proposer may be refused for leaving out what it was offered. So it asks for that outside lanes and tabs, since liars can fill an honest relay's. An offer gives no sizes, and proves no claim.

**Fix.** In part. Only a batch that can be owed a place is taken outside lanes and tabs. It must prove to have the claim that its offer gave, that claim must not be void, and a relay may give each claim for one batch only.
All else that is offered is fetched as if it had been announced.

| In the model, with blocks of 1 MiB, a liar offers 128 batches | Read before | Read now | Checked before | Checked now |
|---|---|---|---|---|
| With no claims, or with others' | 12.8 MB | 2.5 MB | 63,000 | 7,000 |
| All with one claim, or with void ones | 7.8 MB | 2.5 MB | 63,000 | 7,000 |
| **With its own 32 claims** | 7.8 MB | **4.7 MB** | 63,000 | **32,000** |

The first two rows are then held by the liar's tab, as any flood is, and don't begin afresh with each canvass. We did not play the simulated case again.

**What is left.** One fresh instruction makes a claimed batch owed, and a copy of any waiting transfer will do. We set three ways aside, by argument.

- *Count an answer with nothing fresh as vain.* An honest relay that is a height behind can be led to send such answers, and would then be left unread.
- *Insist on no large batch that is mostly copies.* A forwarder could then get copies of an honest batch in first, and no block would owe it a place.
- *Hold what each relay offers to its batcher's lane.* A liar can give each honest relay another lane's worth, which together is as much as its claims allow.

To try next: a claim that names its height, as for [bug 113](bug-113-many-members-use-up-claims.md), would end the old batches. And a batcher's claims could be bounded in bytes as well as in number.

**Cost.** A proposer checks the claim of each batch that its canvass brings in. It may miss a batch without a claim, if the relay that offers it looks wasteful or has a full tab.

**Test.** `TestAProposerReadsLittleOfTheReplaysThatALiarOffers`.
