# Bug 1508: `replace-key --keep-waiting` drops a scheduled upgrade, and ends what awaits approval

**Found by** an independent model-run test of upgrades, and one of access.

**How it shows.** After an operator's routine change of key, an upgrade that it had signed is gone. After a member's, a trade that awaited its counterparty's approval ends as `not permitted`.

**Cause.** `strikeApprovals` can't tell a routine change from a theft. An approval has the trade authorised again, which takes only present keys.

**Fix.** For trades, the rule `NewKeysKeepWhatAwaitsApproval`: a member's present key answers for what an earlier one signed, since a revocation has cancelled the rest. The two then count as one key, or one holder could sign, replace its key, and approve as the second root.

An amendment can't be kept so, since leaves check its approvals by the table that it amends. To hold the new key back until the amendment has started would leave that operator unable to approve anything, perhaps for days. So `replace-key --keep-waiting`, `set-operators`, `restore-key` and `cosign --submit` name what they would drop, and refuse without `--drop-amendments`. `--cancel-waiting` only names it. The draft of such a change is checked when it is submitted: see [bug 1827](bug-1827-a-draft-that-changes-a-key-dropped-amendments-in-silence.md).

**Cost.** Up to protocol version 4 the trade still ends as `not permitted`. A script that changes an operator's key beside a waiting amendment needs the flag.

**Test.** `TestARoutineChangeOfKeyKeepsWhatAwaitsTheCounterpartysApproval`, `TestANewKeyIsNoSecondRootForWhatTheOldOneSigned`, and `TestARoutineChangeOfAnOperatorsKeyKeepsAnUpgradeThatWaits`, which now plays the commands.
