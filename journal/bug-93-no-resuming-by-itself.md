# Bug 93: the chain doesn't always resume by itself, or within 5 s

**Known issue.** If a third of stake or more returns without its signing records, the chain stalls until operators [override some of them](../docs/operating.md#a-stall). And if a bare quorum needs clocks that are minutes apart, the first receipt after a stall can take 8 s, so keep clocks synchronised.

**How it showed.** 36% of stake came back on empty disks. Every validator was connected, and nothing was confirmed again. Separately, four validators with a bare quorum and clocks five minutes apart took 5.8 to 7.7 s to resume, in 14 seeds of 20.

**Cause.** A validator without its record waits for a chain that can't move without it. In the second case, every candidate jumps to its proposer's clock in a height that has stalled, and in the next. The slow clock refuses the jump, so those heights end empty.

**Fix.** None. The first part [can't be mended](limit-lost-records.md) without reversing confirmed transfers while under a third of stake is malicious.

The second is a choice between a wait and a wrong answer. Without the jump, an instruction that was sent during the stall is dated from before it, and [can settle after its expiry](backdating.md). We kept the jump.
What is left to try is to end such a height sooner: a validator whose clock has refused the candidates could tell the proposers, so that they need not wait out emergency mode twice. No hint may shorten that wait today, since a liar could then empty every height, so it needs a share of stake behind it.

**Test.** `TestTheChainResumesByItselfAfterOverAThirdLoseTheirDisks` and `TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSeconds`, both expected to fail.
