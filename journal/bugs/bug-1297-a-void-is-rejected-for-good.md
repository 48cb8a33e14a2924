# Bug 1297: a void was rejected again and again

**Found by** one seed of the last check's 20,000: `tidelab sim --seed 310108798 --short --changes --rivals --grey --forgetful --cosigner-refs`.

**How it showed.** From 130 s on, every relay rejected a desk's `VOID` because its `checked` was too low. Five minutes later it still had no answer.

**Cause.** The `VOID` had ended at a height that the archive had repaired. But a gap above hid that block, and the other archive was away.

**Fix.** That of [bug 733](bug-733-a-forgetful-relay-gives-no-receipt.md).

**Test.** `TestAVoidOfAForgottenRefIsAnswered` plays the seed, which had gone another way before the fix. `TestAnArchiveAnswersARetryFromARepairedBlockThoughALaterOneIsMissing` fails without it.
