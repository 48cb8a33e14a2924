# Bug 228: after a lost disk, a validator knew only the address of one that had gone

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** As in our guide, a newcomer joined by validator 0, which was then retired and stopped. The newcomer lost its disk, and never voted again. Its status said that it was waiting for the operators to add it.

**Cause.** The addresses that a validator learns are in `data/`. Without them it has only those of its configuration, and the guide gave it one.

**Fix.** A validator keeps a second copy of the list beside `data/`, where its key and settings usually lie. And the guide's newcomer now has the founders' own `addresses.csv`. Our first advice, to join by all of them, was [bug 234](bug-234-joining-by-every-founder.md). The status says that it may have reached nobody.

**A relay whose whole home is lost** knows only the addresses that its operator gives it, but the other relays keep calling it. It now asks a caller whose address it lacks for an introduction, as it did one whose key it lacked. The handovers in that prove themselves, so it finds its place, and votes over the links that the others make. It takes no list of addresses from a caller, since nothing proves one. So it can dial no founder until it is given `addresses.csv`.

**Open.** Nobody calls a leaf, so with that fix a leaf still stays out. Relays would have to call on every validator that is absent, and the leaf would have to believe a caller's list to reach its uplinks. One false list then keeps it out, as in bug 234. That has not been built.

**Cost.** A false list now outlasts the loss of `data/`, until the operator removes the copy too.

**Test.** `TestANewcomerThatLosesItsWholeHomeComesBackThoughItKnowsNoLiveAddress` has a leaf, and is expected to fail. `TestARelayThatLosesItsWholeHomeComesBackByThoseWhoCallIt`. `TestANewcomerThatLosesItsDiskSaysThatItReachesNobodyAndComesBackByTheFoundersAddresses`. `TestANewcomerThatLosesItsDiskComesBackThoughTheValidatorThatItJoinedByHasGone`.
