# Bug 228: after a lost disk, a validator knew only the address of one that had gone

**Known issue.** A validator that loses its disk doesn't come back by itself while no validator runs at any address in its `peers.join` or `addresses.csv`. Nothing is lost. Give a newcomer `addresses.csv` too, and keep it up to date. Without that file it asks the addresses of `peers.join` in turn, 1.5 s apart, and believes the first list that it gets, so name only a few validators that you trust.

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** As in our guide, a newcomer joined by validator 0, which was then retired and stopped. The newcomer lost its disk, and never voted again. Its status said that it was waiting for the operators to add it.

**Cause.** The addresses that a validator learns are in `data/`. Without them it has only those of its configuration, and the guide gave it one.

**Fix.** In part. The guide's newcomer now has the founders' own `addresses.csv`. Our first advice, to join by all of them, was [bug 234](bug-234-joining-by-every-founder.md). The status says that it may have reached nobody.

We have not built the rest. A relay could take a caller's list of addresses for the time being, though nothing proves that list. But nobody calls a leaf, so relays would also have to call on every validator that is absent.

**Cost.** None.

**Test.** `TestANewcomerThatLosesItsDiskSaysThatItReachesNobodyAndComesBackByTheFoundersAddresses`. `TestANewcomerThatLosesItsDiskComesBackThoughTheValidatorThatItJoinedByHasGone` is expected to fail.
