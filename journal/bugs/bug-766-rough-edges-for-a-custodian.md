# Bug 766: smaller faults of a custodian's commands

**Found by** model-run trials of the console and of a custodian's day, at `76608ced`.

**Done.** [The console's faults](../review-of-fresh-reads.md#the-console) are mended, except that a long list gives no total. `trades --json` gives a repo's closing leg its own direction, amount and time: `TestAClosingLegIsListedAsItSettles`.

**Left.** These have not been tried again since:

- `trades` doesn't say that a counterparty is suspended.
- A claim's row in a statement doesn't name its trade.
- No command lists or closes accounts.
- `pay` carries no remittance reference but the sender's ref.
- The gateway answers a cash query that it doesn't support with a securities message, `sese.024`.
- `deploy/alerts.yml` has no rule for the gateway.

**Test.** None yet for what is left.
