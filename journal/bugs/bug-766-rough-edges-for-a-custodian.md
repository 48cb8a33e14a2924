# Bug 766: smaller faults of a custodian's commands

**Found by** model-run trials of the console and of a custodian's day, at `76608ced`.

**Done.** [The console's faults](../review-of-fresh-reads.md#the-console) are mended, except that a long list gives no total.

**Left.** These have not been tried again since:

- For a repo's closing leg, `trades --json` keeps the opening's direction, amount and time.
- `trades` doesn't say that a counterparty is suspended.
- A claim's row in a statement doesn't name its trade.
- No command lists or closes accounts.
- `pay` carries no remittance reference but the sender's ref.
- The gateway answers a cash query that it doesn't support with a securities message, `sese.024`.
- `deploy/alerts.yml` has no rule for the gateway.

**Test.** None yet for what is left.
