# Bug 1520: repair had no bound in time, and a gap hid all below it

**Found by** a model-run review of the simulator's failed seeds, and an independent model-run test of consensus.

**How it showed.** In five seeds, an archive that was ten times slow repaired three or four heights a second, and gave receipts after 120 s or more. [Bug 733](bug-733-a-forgetful-relay-gives-no-receipt.md) and [bug 1297](bug-1297-a-void-is-rejected-for-good.md) are both this.

**Cause.** A height took up to three requests in a row and several syncs, and a crowded machine repaired one height at a time. So round trips bounded the rate, however small the blocks were.

**The one block a second.** After two power cuts a real archive repaired at that rate. Two rules had that effect, each by making a peer rest for a second. In tests, 64 heights then took 68 and 71 s.

- A peer rested if its proof was longer than another's, and the next height's panel waited for it. On real processes, honest peers' proofs differed so after such a schedule, and we saw three seconds at that rate. This is the likely cause.
- A peer rested if it lacked what it was asked for. So a request that all lacked, as for a piece that they had removed, held every repair back.

For a repair, such a peer is now only asked last, and spared the request that it lacks. A panel no longer waits for it.

**Fix.** A request for a header also asks for up to 16 whole blocks, which are stored with one set of syncs. [The design](../repair-in-ranges.md) has the options. Bug 733 has the fix for the hiding.

**Cost.** The request uses a field that release 0.3 ignores, so that release serves at its old speed. Each height is charged 8 KiB of the rate, to bound the work of checking proofs.

**Tests.** `TestARepairTakesNoLongerThanTheChainTookToGrow`, `TestACrowdedArchiveRepairsSmallBlocksAsFastAsAChainOfShortOnesGrows`, `TestPeersWhoseLongProofsDifferSlowNoRepair`, `TestARequestThatNobodyCanAnswerSlowsNoRepair`, `TestSignaturesComeInRangesToo`, `TestAPeerThatSendsNoRangesStillFillsAGap`, `TestASlowArchiveRepairsInTimeToAnswerARetry`.
