# Bug 1866: repeated voids made a block take seconds

**Found by** an independent model-run test of the first fix of bug 1859, which caused it. No release had it.

**How it showed.** One member repeated 1,024 voids two million times in all. A block then took 2.4 to 2.8 s to execute, against 0.1 s.

**Cause.** Each repeat entered its key again, and a key's copies lie in one run of the table.

**Fix.** A repeat enters nothing, and renews its page's time.

**Test.** `TestARepeatedVoidTakesNoRoomAndChangesNoEarlierBlock`.
