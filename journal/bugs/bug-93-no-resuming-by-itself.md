# Bug 93: the chain didn't always resume by itself, or within 5 s

**Found by.** The outside check of the promises.

**How it showed.** 36% of stake came back on empty disks. Every validator was connected, and nothing was confirmed again. Separately, four validators with a bare quorum and clocks five minutes apart took 5.8 to 7.7 s to resume, in 14 seeds of 20.

**Cause.** A validator without its record waits for a chain that can't move without it. In the second case, every candidate jumps to its proposer's clock in a height that has stalled, and in the next. The slow clock refuses the jump, so those heights end empty.
Validators that had just returned waited out the first afresh, and its emergency block doubled the wait of the second.

**Fix.** The first part [can't be mended](../limit-lost-records.md) without reversing confirmed transfers while under a third of stake is malicious. Nothing but that limit is left of it.

For the second, a validator whose clock refuses the candidates says so. The stalled height is then given up at once, and the next one's wait is not doubled.
We kept the jump, without which an instruction that was sent during the stall [can settle after its expiry](../backdating.md). So the word needs no stake behind it: the second height is still a whole trial of candidates that jump.

The first fix missed a liar that tells only the validator with the right clock. That one then sent no word of its own, and passed on none, so the first receipt took up to 8.1 s again.
Now whoever has heard a refusal tells all its neighbours, and each peer whose Sync it answers.

In 210 seeds of the two tests, a new transfer had its receipt within 5.0 s in all but one. That one took 5.5 s: the chain had confirmed others after 1.1 s, and the clocks then cost it an ordinary height.
We have not played it on real processes, or on a large network. After a partition it can still take 8 s: [bug 130](bug-130-far-apart-clocks-after-a-partition.md).

**Cost.** The message Refusal, which may cross every link once after a stall, and goes with each answer to a Sync. A liar can have one empty block made after a stall. It can also cut the next height's trial from 4.2 to 2.7 s on relays that have checked a candidate, where an honest block needs 1.8 s.

**Test.** `TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSeconds`, `TestABareQuorumThatNeedsALeafsClockResumesWithinFiveSeconds`, `TestAFalseRefusalDoesNotBackdateWhatIsSentDuringAStall`, `TestAFalseRefusalDoesNotSilenceATrueOne`. `TestTheChainResumesByItselfAfterOverAThirdLoseTheirDisks` shows the limit, and is expected to fail.
