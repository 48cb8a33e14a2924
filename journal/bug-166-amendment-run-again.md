# Bug 166: an amendment that was run again was called rejected, or was made twice

**Found by.** A tester of the operators' commands, on real processes.

**How it showed.** A command timed out in a stall, and was run again as its error advised. `add-validator`, `upgrade` and `cosign --submit` then said `rejected` of an amendment that came into force. `set-stake` made a second amendment, so the first survived a `retract` of the only serial that the operator had been shown.

**Cause.** Each run took a new serial and a random ref, and noted neither.

**Fix.** A second run sends the very same instruction. The operators' commands note each request's serial in the file of signing times, and the ref follows from the amendment and its approvals. A deliberate repeat takes `--again SERIAL`, which names what it repeats, so that it can itself be run again. A first receipt of what no longer counts comes with an error that says so. Before a failure is reported, the command looks whether the amendment has been accepted all the same. `rotate-keys` and `convict` keep their last try in a file, and send that first.

**Cost.** The same terms are made a second time only with `--again`. The operators' commands write to their key's directory, or to `--stamps`. A failure is reported a block later. A machine without the file can still make a second amendment while the first has yet to reach a block. A `rotate-keys` that was interrupted must be finished before the same command makes new keys.

**Test.** `TestAnAmendmentThatIsRunAgainIsMadeOnceUnlessItsSerialIsNamed`, `TestAmendmentsThatAreInForceGetTheirFirstReceipts`
