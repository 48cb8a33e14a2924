# Bug 228: after a lost disk, a validator knew only the address of one that had gone

**Known issue.** A validator that loses its disk doesn't come back by itself while no validator runs at any address in its `peers.join` or `addresses.csv`. Nothing is lost. List several, and keep them up to date: one that answers brings it back.

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** As in our guide, a newcomer joined by validator 0, which was then retired and stopped. The newcomer lost its disk, and never voted again. Its status said that it was waiting for the operators to add it.

**Cause.** The addresses that a validator learns are in `data/`. Without them it has only those of its configuration, and the guide gave it one.

**Fix.** In part. The guide's newcomer now joins by all the founders, and so is no worse off than they are. The status says that none of those has answered.

We have not built the rest. A relay could take a caller's list of addresses for the time being, though nothing proves that list. But nobody calls a leaf, so relays would also have to call on every validator that is absent.

**Cost.** None.

**Test.** `TestANewcomerThatLosesItsDiskSaysThatNobodyAnswersAndComesBackByAnyAddressInItsList`. `TestANewcomerThatLosesItsDiskComesBackThoughTheValidatorThatItJoinedByHasGone` is expected to fail.
