# Bug 234: a newcomer that joined by every founder trusted them all, and asked them slowly

**Found by.** A tester of the fix for [bug 228](bug-228-the-only-address-had-gone.md), which caused it, on real processes.

**How it showed.** One founder had a false `addresses.csv`, and a newcomer leaf that lost its disk then stayed out for good. With the first 24 founders of 29 down, a newcomer voted only after 35 s.

**Cause.** The guide had the newcomer list every founder in `peers.join`. Those addresses are trusted for a list that has no proof, and are asked in turn.

**Fix.** That advice is withdrawn. The guide gives the newcomer `addresses.csv`, so it takes nobody's list, and asks the relays as a founder does.

**Cost.** None.

**Rerun.** The newcomer voted after 1 s beside the false file, and after 2 s with 24 founders down.

**Test.** `TestTheGuideGivesANewcomerTheFoundersAddressesAndOneValidatorToJoinBy`
