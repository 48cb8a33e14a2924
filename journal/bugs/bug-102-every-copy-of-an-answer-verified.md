# Bug 102: a returning ledger node verified every copy of an answer

**Found by.** The simulator.

**How it showed.** Under `follow-roles` on 40 equal stakes, about one seed in eight went over the simulator's budget of signature checks. In one, a ledger node verified the same ten proofs six times.

**Cause.** A node that is cut off puts its request to one peer after another. Their answers come together when it is back, and each was checked at once.
Apart from that, the budget billed a machine for catching up in bulk, but allowed it only what came by messages of consensus.

**Fix.** A request's answers are checked one at a time, and none once it has ended.
The first fix missed two more repeats: a certificate that neighbouring proofs share was verified for each, and so were the proofs that a listing then dropped for their length. Now a request remembers the certificates that it has verified, and a listing is cut first. Listings that overlap can still repeat a check: four times at most in 32 seeds.
The budget allows a machine one check for each distinct certificate that it fetches in bulk. A first allowance, of three for each height of the chain, was so wide that it passed this very bug. The budget is a total, so a machine with checks to spare can still hide a few repeats.

**Cost.** A false answer delays a true one to the same request by the time of its check.

**Test.** `TestAnswersThatComeTogetherAreCheckedOnlyUntilOneWillDo`, `TestAListingCostsOneCheckForEachCertificateThatIsKept`
