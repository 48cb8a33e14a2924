# Bug 139: a proposer reads and checks the replays that it is offered

**Known issue.** Faulty relays can answer each proposer's canvass with batches of replays, which it then fetches and checks whatever their lanes and tabs say. On machines with little to spare, that can make transfers late. No answer is wrong. The operators' remedy is to take those relays' stake away.

**Found by.** A developer, during the work on [bug 110](bug-110-false-bundles-are-read.md).

**How it showed.** In the mempool's model, one liar offered 128 batches, and the proposer read 12.8 MB and checked 63,000 replays.
In bug 74's case, each attacker offered every honest proposer 64 full batches. 6,560 rows of 240,000 were late, with 13.2 s at worst, and none went unanswered.
We tried no larger offers, though a proposer takes 1,024 batches without a claim, and more that are said to have one.

**Cause.** A proposer may be refused for leaving out what it was offered. So it asks for that outside lanes and tabs, since liars can fill an honest relay's. An offer gives no sizes, and proves no claim.

**Fix.** None yet, and we have tried none. Batches without a claim are owed no place, so their answers could go on the tab. And a batch that lacks the claim which its sender gave for it need not be excused.
That would leave each liar its 32 claims, or 4 MB for each proposer, since one fresh instruction makes such a batch owed.

**Test.** `TestAProposerReadsLittleOfTheReplaysThatItIsOffered`
