# Bug 766: smaller faults of a custodian's commands

**Found by** model-run trials of the console and of a custodian's day, at `76608ced`.

**Done.** [The console's faults](../review-of-fresh-reads.md#the-console) are mended, except that a long list gives no total. `trades --json` gives a repo's closing leg its own direction, amount and time: `TestAClosingLegIsListedAsItSettles`.

`trades` names a suspended member: `TestALinkBindsOnlyToWhatItsSenderAndApproverCanHaveRead`. A claim's row has `claim_for`, and a statement without it still verifies: `TestADayOfCollateralAndCashAddsUp`. A cash message that is not read gets a `camt.025`: `TestACashMessageThatIsNotReadGetsACashReply`. The gateway has alerts: `TestPrometheusRaisesTheAlertsThatAreDue`.

**Left.** These are missing features. The first takes a new call and a new kind of instruction, and the second new signed bytes.

- No command lists or closes accounts.
- `pay` carries no remittance reference but the sender's ref.

**Test.** None can show what is left, since there is no command or flag to call. `tidewater --help` and `tidewater pay --help` show what there is.
