# Bug 654: after an added holiday, a long file with `T+N` is never sent

**Found by** an independent model-run test of the fix of bug 583, which caused it.

**How it showed.** A buyer's 1,000 lines, 80 ms from the relays, ended after a minute with "nothing was sent". The seller's repeat of 3,000 lines took 45 s on loopback.

**Cause.** `submit` asked about one line's ref after another.

**Fix.** It asks about 1,024 at once. A repeat finds the height of its first use among the member's keys, and fetches no receipt for that. A key that the nodes refuse, as a revoked user's, now skips the search, which had kept it from its first receipt.

**Cost.** None.

**Test.** `TestAFileThatIsRunAgainAfterAHolidayMatchesAllEqualSides` also counts the calls. `TestARevokedUserGetsTheReceiptOfASideThatAHolidayHadPostponed`.
