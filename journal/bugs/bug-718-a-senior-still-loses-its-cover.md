# Bug 718: an older group that is short keeps only two debits

**Found by** an independent model-run test of the fix of bug 665, on real processes.

**How it shows.** An old sale in parts lost its bonds to a younger trade, where the bond's minimum made its part smaller. And a pair of old linked sales loses its second buyer's cash.

**Cause.** A part's claim was dropped unless the buyer could pay for all that the seller held. A short group claims only two of its debits.

**Fix, in part.** The first rule went with [bug 716](bug-716-a-vain-claim-refused-a-circle.md). The second is not tried. Separate claims on all its debits would let a hopeless group put trades off in every cycle, so it needs a claim with more than two legs.

**Test.** The script `seniors`. `TestAnOlderGroupThatIsShortKeepsItsThirdDebit` is expected to fail.
