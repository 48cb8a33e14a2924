# Bug 763: `trades --json` lacks the cash account

**The fix.** It has `settlement_date`, a repo's `closing_date`, and `from_cash_account` or `to_cash_account`.

A trade keeps the cash account that it had as it entered, so nodes must list it. Desks compare nodes' lists by digest, so all nodes begin to do that at once, with protocol version 4. Only the member's own is listed, or anyone could learn another's by sending a side.

**Test.** `TestOpenTradesHaveTheirDatesInJSON` and `TestOpenTradesNameTheirCashAccountInJSON`.
