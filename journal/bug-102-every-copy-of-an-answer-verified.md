# Bug 102: a returning ledger node verified every copy of an answer

**How it showed.** Under `follow-roles` on 40 equal stakes, about one seed in eight went over the simulator's budget of signature checks. In one, a ledger node verified the same ten proofs six times.

**Cause.** A node that is cut off puts its request to one peer after another. Their answers come together when it is back, and each was checked at once.
Apart from that, the budget billed a machine for catching up in bulk, but allowed it only what came by messages of consensus.

**Fix.** A request's answers are checked one at a time, and none once it has ended. The budget now allows a ledger node the checks that it makes to catch up, up to three for each height of the chain. 32 seeds pass.

**Cost.** A false answer delays a true one to the same request by the time of its check.

**Test.** `TestAnswersThatComeTogetherAreCheckedOnlyUntilOneWillDo`
