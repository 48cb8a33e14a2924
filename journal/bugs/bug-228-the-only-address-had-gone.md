# Bug 228: after a lost disk, a validator knew only the address of one that had gone

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** As in our guide, a newcomer joined by validator 0, which was then retired and stopped. The newcomer lost its disk, and never voted again. Its status said that it was waiting for the operators to add it.

**Cause.** The addresses that a validator learns are in `data/`. Without them it has only those of its configuration, and the guide gave it one.

**Fix.** A validator keeps a second copy of the list beside `data/`, where its key and settings usually lie. And the guide's newcomer now has the founders' own `addresses.csv`. Our first advice, to join by all of them, was [bug 234](bug-234-joining-by-every-founder.md). The status says that it may have reached nobody.

**Open.** With its whole home lost, a validator knows only the addresses that its operator gives it. A relay could take a caller's list of addresses for the time being, though nothing proves that list. But nobody calls a leaf, so relays would also have to call on every validator that is absent. That has not been built, but nothing forbids it, so this is no limit of every design.

**Cost.** A false list now outlasts the loss of `data/`, until the operator removes the copy too.

**Test.** `TestANewcomerThatLosesItsWholeHomeComesBackThoughItKnowsNoLiveAddress` is expected to fail. `TestANewcomerThatLosesItsDiskSaysThatItReachesNobodyAndComesBackByTheFoundersAddresses`. `TestANewcomerThatLosesItsDiskComesBackThoughTheValidatorThatItJoinedByHasGone`.
