# Bug 1424: an UNLOCK with an empty secret gave the bonds away

**Found by** an independent model-run test of the connectors.

**How it showed.** A seller that wanted its bonds back sent `"secret": null` to `serve`, or an empty cell to `submit`. The buyer got them unpaid.

**Cause.** On the ledger an `UNLOCK` without a secret waives the payment. Only the command asked whether that was meant.

**Fix.** Files, requests, drafts and both clients need `unpaid` in place of the secret. The signed bytes are the same, so it needs no new version. A program that meant to waive must now say so.

**Test.** `TestAnUnlockGivesBondsAwayOnlyIfItSaysSo`, `TestAnUnlockWithoutASecretIsSentOnlyIfThatIsMeant`, and "an UNLOCK gives bonds away only if its draft says so" in TypeScript.
