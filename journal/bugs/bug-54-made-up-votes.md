# Bug 54: small relays filled the voting loop with made-up votes

**Found by.** The review of consensus.

**How it showed.** 150 relays kept 14,400 tallies open. Each further vote then took 0.7 ms, and their quotas admit 3,000 a second.

**Cause.** Each relay could keep 96 tallies open, and each new statement is compared with all of them. Votes that never reach a quorum are never checked, so nobody was banned.

**Fix.** Once a relay has 1,024 tallies, a peer keeps its part only in its last 6 whose statements are not known to be real. That holds for tallies that accomplices share too.
A statement is real if its block or candidate is here, or this relay has signed it.

The first fix missed messages that claim every leaf's vote. Within the quotas of 150 relays, the search for evidence among those took a whole core. Withdrawing one ballot from a tally that others had filled took 0.7 ms.
And in a stall they could have filled 2.5 GB. Now no vote is looked for unless an accusation would be checked, and a withdrawal goes by sets of signers.

The second fix bounded only the ballots for unknown statements. But on six validators a stall had 18 to 24 real ones, and 366 within a minute if only Ratify votes were lost.
Now a relay keeps 8,192 of another's ballots whatever they are for, or 192 for each leaf that the other usually has. On 2,000 validators that is about 0.8 MB for a small relay, where it was 18 MB, and by arithmetic under 300 MB for all relays together.
Verifying large parts would not have done, since the attacker may hold every leaf's key.
That fix missed the copies that a relay drops in a long stall. They no longer counted, but their memory was kept, so two faulty relays could still fill the 18 MB, a few statements at a time. It is now freed.

**Cost.** During such an attack, a collector that is behind may drop an honest relay's oldest votes for blocks that it has yet to see. They come again with the repeats.
A relay that carries four times its usual leaves has its votes kept for 48 statements at least, where it was 96.

**Test.** `TestACrowdOfRelaysOpensFewTallies`, `TestARelayKeepsFewMadeUpBallots`, `TestNoVoteIsLookedForOnceNoAccusationWouldBeChecked`, `TestRemovingAPartReadsNoOtherPartsBallots`, `TestARelayKeepsFewMadeUpBallotsForRealBlocks`, `TestARelayWithManyLeavesHasRoomForMoreBallots`, `TestCopiesThatAreDroppedTakeNoMemory`
