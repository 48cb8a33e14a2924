# Bug 463: replies say what is not so

Independent model-run tests of the gateway and of the desks' commands found four. A cancellation that lost to a repo's opening got `NRGN`. Statuses gave a trade's old `PrtlSttlmInd`. An emptied pledge account didn't exist. A revoked user's trade was 'cancelled as you asked'.

**Cause.** Each went by less than the ledger knew: the last outcome, the first message, or the `OPEN`s in the history.

**Fix.** The first gets `DSET`. A modified trade's replies leave out what can be modified. Nodes are asked whether an account is open. `CANI` needs a cancellation in the same block, so the history is noted in whole blocks.

**Cost.** A block's replies wait until all of it has been read.

**Test.** `TestACancellationThatLosesToAReposOpeningIsToldSo`, `TestNoStatusRepeatsWhatAModificationHasChanged`, `TestAnEmptiedPledgeAccountGetsItsStatement`, `TestATradeThatEndsWithItsKeyWasNotCancelledAsAsked`.
