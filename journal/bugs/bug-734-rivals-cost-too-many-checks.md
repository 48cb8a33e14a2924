# Bug 734: a validator checked more signatures than its budget allows

**Found by** new seeds of the simulator.

**How it showed.** A relay that had been frozen for 19 s read the messages of 84 heights in 0.7 s, and went through each height in turn, at about 4 checks a height. A relay of four that is frozen for 80 s showed it with the default parameters and no other fault.

**Cause.** Only a leaf began with the newest certificate after a freeze. A relay took everything in order, since its ledger node needs the blocks.

**Fix.** A relay that was frozen for over 24 block intervals does as a leaf does, and its ledger node catches up in bulk. The judge is unchanged.

That alone failed after 400 s, or 80 s of short blocks, since 200 ms don't empty the sockets. To act after each 200 ms and then read on failed after 1,000 s. So the read now goes on while it passes over many heights, and what came over 128 heights before the newest verified certificate is dropped. Freezes of 6 to 1,000 s then passed, among four and seven relays.

**Cost.** After such a freeze a validator is silent for another 200 ms, and after a long one for up to 3.2 s.

**Tests.** `TestAValidatorThatWasFrozenKeepsToItsBudget`, `TestAValidatorThatHasMissedHundredsOfShortBlocksKeepsToItsBudget`. The seed of `TestRivalBlocksCostNoMoreChecksThanTheBudget` had gone another way before the fix.
