# Bug 72: nine ways to deny service

**Found by.** The review of the limits that our documents admitted.

**How it showed.** By reading.

**Cause.** In each, work or room is charged to nobody, or to a name that is merely claimed.

**Fix.** Each item has its own.

| | Item | State |
|---|---|---|
| 1 | A flood of calls at a port for peers evicts validators' handshakes | **Mended.** A validator's first message has a signed [pass](../../docs/specification/network.md), which gets its handshake a place of its own, whatever its address. Callers without one are answered 250 a second. It costs a signature and its check for each call, and a port accepts at most 5,000 calls a second. |
| 2 | A false handover blocks the TypeScript client's thread for 40 s | **Mended.** It checks at most 32 keys, as many as a true change has, and lets other work run after each. The nodes that it fetches from take turns. The first fix missed the fetches that `pinnedPost` makes of an unknown key, and had a burst of receipts fetch the same handovers once each, one after another. Now one fetch does for all that were waiting. |
| 3 | Copies of a member's pending instruction use up its share of a node's watches | **Mended** with bug 51. |
| 4 | Unmatched instructions bury their counterparty's lists and gateway | **Mended.** One member may leave 1,456 unmatched with another, by default among 180, where it was 131,072. The first fix missed the `FOP` and `PAY` that wait, which fill the same lists. They count too. A flood of any instructions that name a member still delays that member's gateway. |
| 5 | A statement of millions of positions outlasts the Go client's 30 s | **Mended.** Both clients allow that time for each page. A checkpoint has a mark for every 16,384 positions, from which the node reads. At first the garbage collector could take the TypeScript client's timer for a page, so that a silent node held it for half an hour. |
| 6 | Forged accusations use up a relay's eight checks in a height | **Mended.** A failed check expels the sender of the false vote, and only true accusations count. A tally is compared with all that conflict with it, where four made-up ones could take the places of the true one. |
| 7 | A thief of a network key uses up its validator's tries | **Mended.** New keys have tries of their own, which only the vote key can spend. Once the others are spent, they are checked in the places for "anyone". A thief can still flood those, and a relay's admission checks, so an operator may hand the keys in too. The first fix let the thief send retracted keys again, which undid the retraction and spent a try each time. The second still let it if the validator's clock was ahead, and the third once other keys with a later serial had been accepted. The ledger now keeps each serial for its week. |
| 8 | The default quotas allow gigabytes, and 32 issuers can use up all assets | **Mended.** The founding members have equal shares of fixed totals. By our figures for each item, one of 180 can take 55 MB, where it was 700 MB, and all together 10 GB. They can't use up the assets. A common pool could be smaller, but others could use up a member's room in it. Shares alone were too little for open trades: see [bug 114](bug-114-busy-member-refused.md). |
| 9 | The link's key is enough to give a remote ledger node a false chain | **Mended.** It checks every certificate and handover. |

**Cost.** A ledger node on its own machine checks about six more signatures for each block of transfers, and every handover at each start.
For item 4, a desk that is further ahead of one counterparty, or has more payments waiting for it, gets `too many open instructions`. For item 5, a checkpoint's table of contents has one more list for each member.
For item 8, the [default quotas](../../docs/specification/ledger.md#accounts) among 180 members are 7 to 22 times smaller than they were, so a network whose members must be sure of more must set its own. An issuer is sure of only 4,369 assets.
The first fix made that a limit which nothing could raise, even for a network's only issuer, and left a large custodian at its quota from the first day. Now an issuer may make 32,768 while a quarter of the assets is not taken, and the quotas are fitted to the opening.
For item 7, snapshots have two more lists, and `rotate-keys` has the flag `--key`.

**Test.** 1: `TestAFloodOfCallsFromOneAddressEvictsNoOthersHandshake`, `TestNoFloodOfCallsEvictsAValidatorsHandshake`, `TestStrangersHandshakesAreRationed`. 2: sdk/typescript/test/handovers.test.ts. 3: `TestCopiesOfAMembersInstructionKeepNobodyOut`. 9: `TestALedgerNodeOnAnotherMachineBelievesNoCertificateOrHandoverWithoutAQuorum`.
6: `TestForgedAccusationsHideNoTrueOne`, `TestMadeUpVotesThatComeFirstHideNoEvidence`, `TestForgedAccusationsCostOneCheckAndABan`. 7: `TestAThiefOfANetworkKeyCannotKeepItsValidatorFromReplacingIt`, `TestAnOperatorCanHandInTheKeysThatAThiefCrowdsOut`, `TestAnOperatorCannotBringBackKeysThatWereRetracted`, `TestAThiefOfANetworkKeyCannotBringBackKeysThatWereRetracted`, `TestRetractedKeysDoNotComeBackBeforeTheTimeOfTheirSerial`, `TestRetractedKeysDoNotComeBackBelowASerialThatHasYetToCome`.
4: `TestOneMembersUnmatchedInstructionsDoNotBuryAnothersTrade`, `TestOneMembersWaitingPaymentsDoNotBuryAnothersTrade`, `TestAMemberMayHaveOnlySoManyUnmatchedInstructionsWithAnother`. 5: `TestAPageOfAStatementIsMadeWithoutReadingTheWholeBook`, `TestThePagesOfALongStatementAddUpWhereverTheyStart`, `TestEachPageOfAStatementHasItsOwnTime`, sdk/typescript/test/client.test.ts. 8: `TestTheDefaultQuotasLeaveRoomForEveryMember`, `TestTheQuotasFitAWorkloadWithOneLargeMember`, `TestAgreesWithNaiveLedgerOnWhatMembersLeaveOthers`.
