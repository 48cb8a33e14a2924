# Bug 1961: a validator that a restart had carried could not be shut out, or return from a lost disk

**Found by** an independent model-run test of the operators' tools. The fix of bug 1494 caused it. No release had it.

**How it showed.** A validator was added after a backup, and a restart from that backup carried it. Once its stake was taken, relays still took its connections. With new keys and an empty disk it never returned, since nobody knew its former key. Later newcomers were noted under wrong numbers.

**Cause.** The roster learned former keys and stakes from each change's steps, and a restart's steps leave out what it carries.

**Fix.** It reads those too, and numbers newcomers by the restart's own table. By reading, the commands had the same fault: an operator's `void` could succeed for an amendment that a restart had carried, and one that awaited it was told that it had been dropped. Those read the same list now.

**Test.** `TestWhatARestartCarriesCountsLikeAnyOtherChange` and `TestAnAmendmentThatARestartCarriesHasBeenAcceptedUnlessItIsUndone`.
