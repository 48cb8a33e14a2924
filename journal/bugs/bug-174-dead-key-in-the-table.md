# Bug 174: `replace-key` could leave an operator with a dead key in the table

**Found by.** A review of the operators' commands, with the fix for bug 166.

**How it showed.** In tests of the command. With an own node that was behind, it ended well on that node's word that the member was no operator. An operator that replaced its key twice, without the second step between, could never take that step. And by reading: when it was run again while the new key waited, it was rejected, and once that change had started, it ended before the key was in force.

**Cause.** The second step began with a new client, which knew of no height to hold a node to. It took only two keys of consecutive versions, and did not look for an earlier run's amendment.

**Fix.** The second step waits for a block that is dated after it began, and until no new key of that operator's is under way. `--operator-only` takes any later key, and the command says so if the table has another key than the old one.

**Cost.** `replace-key` takes a block longer, for every member. While the chain is stalled or dated behind the desk's clock, it gives the receipt and then fails, with the advice to keep the old key.

**Test.** `TestAMemberIsNotTakenForNoOperatorOnTheWordOfANodeThatIsBehind`, `TestAnOperatorThatReplacesItsKeyTwiceCanStillReplaceItInTheTable`
