# Limit: only so many ledger nodes can fail beside an outage

**Known issue.** Transfers stop while relays with half of all relays' stake are away or have a ledger node that is down or very slow, even if 70% of stake votes. With a small reserve of relays it takes less. Nothing is lost, and they go on when enough are back.

Let `S` be the stake that runs ledger nodes, `a` the stake that is away, and `d` the stake whose validators vote but whose ledger nodes don't keep up. All of `a` may be among `S`, which leaves `S − a − d` to make a certificate. Three things each bound `d`:

| A certificate must | Or else | So, with `a` = 30% | Even if all stake ran ledger nodes |
|---|---|---|---|
| have over a third of stake | faulty stake alone can forge a transfer | `d < S − 63.3%` | 36.7% |
| have 41.7% of stake | a receipt rests on [fewer copies](limit-copies-of-a-block.md) than it does now | `d ≤ S − 71.7%` | 28.3% |
| share a signer with every other | [two builds](bugs/bug-7-two-builds-and-a-cut.md) can each make one | `d < S/2 − 30%` | 20% |

For the last, split `S` into two halves. They can't both make a certificate, so one of them can't, and the other may be the half that fails.

Only the first row binds every design with these ledger nodes, and it is why none keeps to 10 s with 70% of stake voting, whatever their ledger nodes do.
The other two are choices. Copies could be kept apart from the ledger nodes, and a shared signer only makes rival certificates rarer, since it may be faulty: it is the retries that end such a stall.
So where relays hold 75%, slack between 3.3% and 11.7% is not shown to be impossible, and [bug 105](bugs/bug-105-crashed-ledger-nodes-in-an-outage.md) stays open.

The ledger share asks for no more than the last two rows, where the core holds 75%, and `spec/checks/shares.smt2` has the sums. What can still be chosen is `S`, with `relay_stake_percent` and `preferred_relays`. Each further relay checks, executes and stores every transfer:

| Relays hold | Relays, of the bench's 2,000 | The ledger share | `d` beside an outage of 30% |
|---|---|---|---|
| 75% | 198 | 41.7% | 3.3% |
| 79% | 256 | 41.7% | 7.4% |
| 90% | 569 | 45% | 15% |
| 100% | 2,000 | 50% | 20% |

Beyond 256 relays [the timeouts stretch](../docs/specification/protocol.md#5-timing) too, and the longest wait under attack with them.
