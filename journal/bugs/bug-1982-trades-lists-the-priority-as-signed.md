# Bug 1982: after `modify`, `trades` lists the old priority and `partial`

**Open.** Found by an independent model-run test of the clients. Release 0.3 has it too.

**How it shows.** A trade is sent with `--priority top --partial`, and changed to neither. `trades --json`, `/v1/trades` and `status` still show both. Settlement was not seen to be wrong.

**Cause.** They describe the signed instruction. Neither a trade's progress nor the API's open trade carries the present values.

**A likely fix.** Add both to the API's open trade. No fix was tried, since that changes the digest by which nodes' listings are compared. The manual and `--help` say that the two fields are as signed.

**Test.** `TestTradesListsNoPriorityThatHasBeenChanged` is expected to fail.
