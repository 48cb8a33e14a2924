# Bug 637: standbys that need each other never link beside cut-off twins

**Found by** an independent model-run test of the fix of bug 615, on real processes.

**How it shows.** Three of four first machines lose their peers, and still follow their standbys. The twins change places without end, and no receipt came in 45 s. With two, transfers waited up to 15 s.

**Cause.** A validator passes calls on to its standby only while its first machine is down.

**Tried, and undone.** Passing calls on once a standby had kept its peers for 6 s mended the case of two. But after each first machine in turn had been cut off for 14 s, all four relays stayed on standbys that no desk knew, with nothing wrong any more. That was worse.

**Not chosen.** To pass calls on always would mend it. But after a cut of all ledger nodes had healed, every relay might stay on a standby that no desk knows. What is left to try is a standby that tests its own reach while it stands by, so that turns need no guessing.

**Test.** `TestStandbysThatNeedEachOtherCanBeCalledBesideCutOffTwins` and `TestAStandbyCanBeCalledOnceItHasDoneBetterThanACutOffTwin` are expected to fail.
