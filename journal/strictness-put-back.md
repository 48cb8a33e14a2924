# The strictness that release 0.3 had lost

A model-run review of release 0.3 listed tests that had become looser. This is what became of each.

| What was looser | Now |
|---|---|
| The tests of bug 556 for a settled trade had gone | Back, with [bug 1460](bugs/bug-1460-void-passed-a-settled-joint-trade.md) |
| The marked tests of 112, 413, 415 and 711 had gone, or asserted the behaviour | What is left of 112 is bug 1467, with a marked test. The entries of 413, 415 and 711 argue why no design gives what the old tests asked, and those tests are not back |
| A receipt had only to outlast the disks of 35% of stake | The promise has been 37.5% since version 4. `TestAReceiptOutlastsTheDisksOfJustUnderThePromisedStake` loses 37.49% |
| Three tests kept version 3's draws | That of 272 was traced and mended. That of 522 has a marked twin with the other draws |
| Bug 130's test ran only in version 3 | `TestTheSameHoldsOfAPartitionInTheNewestVersion` passes. It has the same stakes, with which that version doesn't need the smallest validator's check, so the bug stays open |
| The seeds of 733, 734 and 1297 passed either way | Each bug has a test that fails without its fix |
| The tests of 300 and 525 are skipped by default | They still are, since they need 20 GB and 20 minutes |
| The marked tests of 46, 298, 299 and 286 got heavier loads, and nothing guarded the old ones | `TestTheSameTroublesMakeNoRowLateWithLighterRows` and `TestRandomRefsAreOnTimeWithLighterRowsThoughTheLedgerKeepsFew` do |
| So did that of 244 | It has its old load again. We first wrote a guard for that load, and it failed: rows are late in three seeds of six, with release 0.3 too |
| The simulator charges less for a height and a signature | Not changed, and not measured again |
| Mutants of version 3 survived, and so did "the API is not told what is final" | Those of version 3 are killed. The other [still survives](release-0.4-seeds.md) |
| The fixes of 768's memory limit and of 1060 had no sure test | `TestTheCollectorKeepsToTheBudgetUnlessTheOperatorHasSetALimit`. Bug 1060 still has none |
