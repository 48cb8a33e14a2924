# Bug 1297: a void is rejected again and again

**Known issue.** No answer is wrong. One seed of the last check's 20,000 showed it: `tidelab sim --seed 310108798 --short --changes --rivals --grey --forgetful --cosigner-refs`.

From 130 s on, every relay rejects a desk's `VOID` because its `checked` is too low: the ledger may have forgotten a use of the ref. The desk sends it again every 1.5 s, and still has no answer five minutes later. That ledger remembers very few refs.

**Not traced.** We don't know why the desk never raises `checked`, nor whether the fault is in the simulator's desk or in the client. The seed passes on `e4417e40`, but a seed goes another way after any change of messages.

**Test.** `TestAVoidOfAForgottenRefIsAnswered` plays the seed, and allows only this failure.
