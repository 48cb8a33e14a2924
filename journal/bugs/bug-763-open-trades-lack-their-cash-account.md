# Bug 763: `trades --json` lacks the cash account

**Done.** It has `settlement_date`, and a repo's `closing_date`.

**Left.** A trade keeps the cash account that it had as it entered. To print the account's present one would be wrong after a later `share-cash`, so nodes must list it. Desks compare nodes' lists by digest, so all nodes must begin to do that at once.

**Test.** `TestOpenTradesHaveTheirDatesInJSON`. `TestOpenTradesNameTheirCashAccountInJSON` is expected to fail.
