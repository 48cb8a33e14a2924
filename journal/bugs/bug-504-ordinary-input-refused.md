# Bug 504: a profile broke `status`, and ordinary files were refused

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** With a profile's key, `status` asked for a ref. `submit` refused `ASK_WITHDRAWAL`, `SHARE_CASH`, and `18.01.2030` as a `give_up`.

**Cause.** The profile set every `--key`. Kinds were refused by their numbers, and `give_up` was not read as a date.

**Fix.** The profile gives `status` a key only with a ref, and the others are read.

**Cost.** None.

**Test.** `TestAProfilesKeyDoesNotHideTheNetworksStatus`, `TestALimitedUsersAnswersAreWholeOrRefused`.
