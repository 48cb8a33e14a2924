# Bug 1508: `replace-key --keep-waiting` drops a scheduled upgrade, and ends what awaits approval

**Open.**

**Found by** an independent model-run test of upgrades, and one of access.

**How it shows.** After an operator's routine change of key, an upgrade that it had signed is gone. After a member's, a trade that awaited its counterparty's approval ends as `not permitted`.

**Cause.** `strikeApprovals` can't tell a routine change from a theft. An approval has the trade authorised again, which takes only present keys.

**No fix was tried,** for lack of time. Both change outcomes, and so need new rules: keep an approval unless its key was revoked, and take a signature whose key was current when the trade entered.

**Test.** `TestARoutineChangeOfAnOperatorsKeyKeepsAnUpgradeThatWaits` and `TestARoutineChangeOfKeyKeepsWhatAwaitsTheCounterpartysApproval` are expected to fail.
