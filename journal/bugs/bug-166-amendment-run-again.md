# Bug 166: an amendment that was run again was called rejected, or was made twice

**Found by.** A tester of the operators' commands, on real processes.

**How it showed.** A command timed out in a stall, and was run again as its error advised. `add-validator`, `upgrade` and `cosign --submit` then said `rejected` of an amendment that came into force. `set-stake` made a second amendment, so the first survived a `retract` of the only serial that the operator had been shown.

**Cause.** Each run took a new serial and a random ref, and noted neither.

**Fix.** A second run sends the very same instruction. The operators' commands note each request's serial in the file of signing times, and the ref follows from the amendment and its approvals. A deliberate repeat takes `--again SERIAL`, which names what it repeats, so that it can itself be run again. A first receipt of what no longer counts comes with an error that says so. Before a failure is reported, the command looks whether the amendment has been accepted all the same. `rotate-keys` and `convict` keep their last try in a file, and send that first.

**Cost.** The same terms are made a second time only with `--again`. The operators' commands write to their key's directory, or to `--stamps`. A failure is reported a block later. A `rotate-keys` that was interrupted must be finished before the same command makes new keys.

**Two machines at once.** A machine without the file can't see an amendment that has yet to reach a block, and makes a second. Each has a threshold's approvals and a true receipt, and the second changes nothing more: it sets the same values, or is refused. The harm was that one survived the retraction of the only serial shown. So the command now fails after its receipt if the same terms are under way with another serial, and names that. Serials must rise, so the earlier of the two is either accepted by then, or never. That takes credible nodes, and without them the command warns.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestAmendmentsThatAreInForceGetTheirFirstReceipts`, `TestARefStandsForOneAmendment`.
