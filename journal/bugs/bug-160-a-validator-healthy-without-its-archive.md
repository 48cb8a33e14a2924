# Bug 160: a validator said that it was healthy while its archive lacked blocks

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** The guide has operators ask `/health` at port 7402, and delete an old `ledger/` or stop a retired archive once the answer is `healthy`. That port gave 200 while the only archive lacked a block.

**Cause.** The fixes for bugs [121](bug-121-a-healthy-archive-with-a-gap.md) and [132](bug-132-a-healthy-archive-without-signatures.md) mended the ledger node's status. Port 7402 is the validator's, and nothing told the validator of its archive.

**Fix.** Each `Progress` on the link says whether an archive may lack anything. The validator is `repairing` while the last one said so, and while an archive's ledger node is not following. A chain that moves only by empty blocks now shows as `stalled` on a node that is `repairing` too.

**Cost.** A byte in each `Progress`. An archive's port 7402 gives 503 whenever its ledger node is down or catching up, and `ArchiveGap` fires for both of its processes. The validator hears of a change only with the next final block.

**Test.** `TestAValidatorIsNotHealthyUntilItsArchiveIsWhole`, `TestARepairDoesNotHideADrought`
