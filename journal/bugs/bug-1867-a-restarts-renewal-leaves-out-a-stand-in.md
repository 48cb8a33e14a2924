# Bug 1867: after a restart, `restart lost` doesn't renew a void of a ref that was used

**Open.** Found by an independent model-run test of voids. Release 0.3 has all of bug 1460.

**How it shows.** A buyer signs a seller's A-1 jointly, and voids it while its own A-1 is used. A restart loses that void. `restart lost` writes no `VOID`, and the trade, which was held up meanwhile, settles.

**Cause.** Such a void goes by a stand-in `RESERVE`. The desk keeps only its own instruction's receipt, and the renewal knows no stand-in.

**No fix has been tried.** The desk would have to keep the stand-in's receipt, and the renewal turn that into a `VOID` line.

**Test.** `TestAVoidThatWentByAStandInIsRenewed` is expected to fail.
