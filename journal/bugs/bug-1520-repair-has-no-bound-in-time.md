# Bug 1520: repair has no bound in time, and a gap hides all below it

**Open.** Found by a model-run review of the simulator's failed seeds, and an independent model-run test of consensus.

**How it shows.** In five seeds, an archive that was ten times slow repaired three or four heights a second, and gave receipts after 120 s or more. [Bug 733](bug-733-a-forgetful-relay-gives-no-receipt.md) and [bug 1297](bug-1297-a-void-is-rejected-for-good.md) are both this. After two power cuts, a real archive repaired one block a second.

**Cause.** A height takes up to three requests in a row, and a crowded machine repairs one height at a time, oldest first. So round trips bound the rate, however small the blocks are. A missing block hides the receipts of all below it. Why the real archive was slower still is not traced.

**Tests.** `TestACrowdedArchiveRepairsSmallBlocksAsFastAsAChainOfShortOnesGrows` is expected to fail, with 3.8 heights a second. It passes if the machine is not crowded. Bug 733's marked test, `TestAnArchiveAnswersARetryFromARepairedBlockThoughALaterOneIsMissing`, shows the hiding. No test shows the one block a second.
