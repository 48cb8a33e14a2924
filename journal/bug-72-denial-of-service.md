# Bug 72: nine ways to deny service

**Known issue.** [security.md](../docs/security.md) lists ways to deny service that are still open: to a member's lists and large statements, and to relays' memory. Set the quotas to what your relays can hold.

**How it showed.** By reading. The tests of items 5 and 8 show only their causes.

**Cause.** In each, work or room is charged to nobody, or to a name that is merely claimed.

**Fix.** Where an item is open, nothing has been built, and the last column says what to try.

| | Item | State |
|---|---|---|
| 1 | A flood of calls at a port for peers evicts validators' handshakes | **Mended.** A validator's first message has a signed [pass](../docs/network.md), which gets its handshake a place of its own, whatever its address. Callers without one are answered 250 a second. It costs a signature and its check for each call, and a port accepts at most 5,000 calls a second. |
| 2 | A false handover blocks the TypeScript client's thread for 40 s | **Mended.** It checks at most 32 keys, as many as a true change has, and lets other work run after each. The nodes that it fetches from take turns. |
| 3 | Copies of a member's pending instruction use up its share of a node's watches | **Mended** with bug 51. |
| 4 | Unmatched instructions bury their counterparty's lists and gateway | Open. Give each pair of members a quota. |
| 5 | A statement of millions of positions outlasts the Go client's 30 s | Open. Allow that time for each page, and have the node seek to a page. |
| 6 | Forged accusations use up a relay's eight checks in a height | **Mended.** A failed check expels the sender of the false vote, and only true accusations count. A tally is compared with all that conflict with it, where four made-up ones could take the places of the true one. |
| 7 | A thief of a network key uses up its validator's tries | **Mended.** New keys have tries of their own, which only the vote key can spend. Once the others are spent, they are checked in the places for "anyone". A thief can still flood those, and a relay's admission checks, so an operator may hand the keys in too. |
| 8 | The default quotas allow gigabytes, and 32 issuers can use up all assets | Open. Derive the quotas from one budget and the number of members. |
| 9 | The link's key is enough to give a remote ledger node a false chain | **Mended.** It checks every certificate and handover. |

**Cost.** A ledger node on its own machine checks about six more signatures for each block of transfers, and every handover at each start.
For item 7, snapshots have two more lists, and `rotate-keys` has the flag `--key`.

**Test.** 1: `TestAFloodOfCallsFromOneAddressEvictsNoOthersHandshake`, `TestNoFloodOfCallsEvictsAValidatorsHandshake`, `TestStrangersHandshakesAreRationed`. 2: sdk/typescript/test/handovers.test.ts. 3: `TestCopiesOfAMembersInstructionKeepNobodyOut`. 9: `TestALedgerNodeOnAnotherMachineBelievesNoCertificateOrHandoverWithoutAQuorum`.
6: `TestForgedAccusationsHideNoTrueOne`, `TestMadeUpVotesThatComeFirstHideNoEvidence`, `TestForgedAccusationsCostOneCheckAndABan`. 7: `TestAThiefOfANetworkKeyCannotKeepItsValidatorFromReplacingIt`, `TestAnOperatorCanHandInTheKeysThatAThiefCrowdsOut`, `TestAnOperatorCannotBringBackKeysThatWereRetracted`.
Expected to fail are 4: `TestOneMembersUnmatchedInstructionsDoNotBuryAnothersTrade`, 5: `TestAPageOfAStatementIsMadeWithoutReadingTheWholeBook`, and 8: `TestTheDefaultQuotasLeaveRoomForEveryMember`.
