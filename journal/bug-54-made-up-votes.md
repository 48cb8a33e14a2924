# Bug 54: small relays filled the voting loop with made-up votes

**Known issue.** In a long stall, each faulty relay can still make a relay keep a made-up vote of every leaf for up to 96 real statements. With 1,800 leaves that is about 18 MB for each, so 150 of them could take over 2 GB. Watch relays' memory in a stall: a restart frees it.

**How it showed.** 150 relays kept 14,400 tallies open. Each further vote then took 0.7 ms, and their quotas admit 3,000 a second.

**Cause.** Each relay could keep 96 tallies open, and each new statement is compared with all of them. Votes that never reach a quorum are never checked, so nobody was banned.

**Fix.** Once a relay has 1,024 tallies, a peer keeps its part only in its last 6 whose statements are not known to be real. That holds for tallies that accomplices share too.
A statement is real if its block or candidate is here, or this relay has signed it.

The first fix missed messages that claim every leaf's vote. Within the quotas of 150 relays, the search for evidence among those took a whole core. Withdrawing one ballot from a tally that others had filled took 0.7 ms.
And in a stall they could have filled 2.5 GB. Now no vote is looked for unless an accusation would be checked, a withdrawal goes by sets of signers, and the limit of 6 also holds for a peer that has sent over 8,192 ballots.
That doesn't hold for statements that are real. On six validators a stall had 18 to 24 of those, and 366 within a minute if only Ratify votes were lost. What is left to try is to verify a peer's part once it is large, and ban a liar.

**Cost.** During such an attack, a collector that is behind may drop an honest relay's oldest votes for blocks that it has yet to see. They come again with the repeats.

**Test.** `TestACrowdOfRelaysOpensFewTallies`, `TestARelayKeepsFewMadeUpBallots`, `TestNoVoteIsLookedForOnceNoAccusationWouldBeChecked`, `TestRemovingAPartReadsNoOtherPartsBallots`, and for what is open `TestARelayKeepsFewMadeUpBallotsForRealBlocks`
