# Bug 26: a new gateway started where one relay told it

**Found by.** The review of the desks' and operators' commands.

**How it showed.** A new gateway that first heard from a relay that was behind confirmed old settlements again. It took an old rejection for a TxId's last word, and settled the repeat.

**Cause.** `Client.Final` gave the first block that it had verified. And any rejection in the history set a TxId free, though an earlier gateway might have sent the correction under another ref.

**Fix.** `Final` waits for credible nodes. A new gateway starts only from a block that is at most three intervals older than its start, since its own node may be behind too. Only the rejection of a gateway's own message sets a TxId free.

**Cost.** A new gateway can't start during a stall, or with a clock that is far ahead. What settled in the three intervals before a first start may be confirmed by both gateways.

**Test.** `TestTheFinalBlockIsNotWhereOneRelayPutsIt`, `TestANewGatewayDoesNotStartFromAnOldBlock`, `TestARefMovesAssetsAtMostOnceHoweverItIsSent`, `TestOnlyARejectionByTheGatewayLeavesTheTxIdFree`.
