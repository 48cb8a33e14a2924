# Bug 46: a stranger's empty submissions held up all receipts

**Known issue.** The fix below holds while relays have spare cores. On full cores, strangers who flood every relay's API can still keep transfers waiting for 16 s or more.

**Found by.** The review of hangs and unbounded work.

**How it showed.** With 230 streams to each of four relays, each sending 1,024 placeholders over and over, 3,794 of 4,000 transfers waited 10 s or more.

**Cause.** Every submission asked the pool for room before any queue, and so took a turn at the ledger node's loop, where each message from a peer waited behind all of them. And a submission that was neither accepted nor rejected was charged nothing.

**Fix.** One call at a time is at the pool, to ask or to submit, and an address's calls first queue among themselves. Placeholders are dropped before the pool is asked, and a submission with nothing else counts as a refused call.

The first fix missed that each placeholder still took over 500 bytes, and that a slowed connection's streams went on with the 20,000 requests that net/http may have read already. Both are mended.

It also missed a stranger with 230 connections to each relay, in place of 230 streams on one. With requests of one bad byte most transfers waited over 15 s, since each connection had credit of its own, and frames and handshakes cost nothing.
So the debt for refusals has made way for [one budget](../../docs/specification/api.md#limits), of about a quarter of a core. Everything that a connection makes the node do has a price, and a connection that owes is not read. Turns to pay, to have signatures checked and to reach the pool go by address and proven member, so a desk doesn't queue behind a stranger at its own address. New instructions earn more than they cost.
A connection that has proved nothing has eight signatures checked at a time, and each connection may have one request however full the node is.

The budget missed two ways round it. A faulty relay has every member's signature, so one address could be 180 parties, with 180 of 181 turns and as much of the memory. Now the parties at an address share what it has.
And a stream of reflection answered all the questions that had arrived, whatever it owed: 16 MB for 62 KB. Now it reads on only once its connection has paid. Asking that of `Settle` too seemed to make sieges worse: 13 to 42 s in four of five.
What is left for newcomers at a stranger's address is [bug 111](bug-111-newcomers-at-a-strangers-address.md).

[The siege](../../docs/bench.md#under-siege) ran on four cores, with 12 validators, 30% of stake away and 500 transfers a second. Before, 12,306 of 22,500 rows were late, and most never had an answer. Now none is late, the worst wait is 5.0 s, and a ledger node grows from 54 to 232 MB. At 1,000 a second, with six leaves attacking too, the worst wait was 6.6 s.
With all 12 validators as relays, four of them attacking, the four cores have no time to spare, and the siege is not surely borne. At 500 a second the worst waits were 9.4, 9.6 and 16.4 s, and a fourth run had not ended after 85 s.
We suspect streams that have proved no member when a backlog reaches them. So the Go client now shows each relay one instruction that the ledger has had, and three runs then gave 8.6 to 9.2 s. That is too few to be sure.

**Tried, and not kept: a smaller budget.** We played the marked test with four seeds, and gave the strangers less of each relay. Its 14 relays share four cores.

| Of a core, for each relay | Worst waits, s |
|---|---|
| 1/4, as now | 10.6, 9.2, 7.4, 10.2 |
| 1/16 | 10.4, 8.3, 9.6, 13.9 |
| 1/32 | 6.4, 6.2, 5.5, 4.7 |
| Next to none | 3.3, 3.9, 4.0, 4.0 |

So it takes an eighth of today's budget. But desks' handshakes and queries are paid from it too, and would be held to about 40 and 225 a second, just when an outage sends every desk to new relays. Left to try is a budget that shrinks on full cores, and only for addresses that have never proved a member.

Nodes have become cheaper since, and the marked test's load no longer filled its cores: its worst wait was 5.0 s. So it now weighs a row as 31, not 18, and a row waits 10.2 s.

**Cost.** A node serves at most about 1,800 calls a second that bring no new instruction, and 30 MB of their answers. It makes at most 330 handshakes a second, whatever they bring, which bounds the calls of all TypeScript clients with `pinnedPost` together. A desk has 1,000 instructions a second rejected, with no credit for the first 2,048. New connections wait behind a stranger's at the same address, for up to 3 s.

**Test.** For what is open, `TestRowsAreOnTimeOnBusyCoresWhileStrangersFloodEveryRelay`. For the rest, `TestEveryRelayOfThePoolIsShownAMembersSignature`, `TestShowingManyMembersGetsAnAddressNoMoreTurns`, `TestShowingManyMembersGetsAnAddressNoMoreMemory`, `TestReflectionIsRationedThoughItsQuestionsHaveAllArrived`, `TestAnObserversPermitProvesItsMember`, `TestManyConnectionsGetAnAddressNoMoreRefusals`, `TestFramesAreRationedForTheWholeNode`, `TestHandshakesAreRationedForTheWholeNode`, `TestADeskThatHasProvedAMemberWaitsForNoStrangersConnections`, `TestADeskWaitsForFewOfTheForgeriesFromItsAddress`, `TestAStrangerWithEveryPlaceShutsOutNoDeskAtItsAddress`, `TestOneCallAtATimeIsAtThePoolAndItSeesNoPlaceholders`, `TestSubmissionsOfNothingButPlaceholdersSlowTheirConnection`, `TestRefusedSubmissionsAreSlowedThoughTheyHaveAllArrived`, `TestAPlaceholderTakesLittleMemory`
