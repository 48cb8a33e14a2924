# Bug 1462: `serve` paid twice for a ref in its other Unicode form

**Found by** a model-run review of the known bugs.

**How it showed.** `Café-1` settled once with `é` as one character, and again as two.

**Cause.** Only `submit` had [the rule for refs](../exact-refs.md).

**Fix.** `serve` has that rule, and `--exact-refs`. A command's `--ref` had the same fault. No spreadsheet lies between it and its user, so it refuses only a ref that is not in Unicode's composed form, with the same flag. A cosigner's ref and a gateway's `TxId` must be in that form too. The clients' libraries sign the bytes that they are given.

**Cost.** A program whose refs are numbers, or go beyond ASCII, gets status 400 until the service is given the flag.

**Test.** `TestARefInItsOtherUnicodeFormIsNotPaidAgain` and `TestATxIdInItsOtherUnicodeFormIsNotDeliveredAgain`.
