# Optional matching terms

**The problem.** A review sent a sale for one client and a purchase for another, with different common references, and they settled against each other.
A custodian keeps many clients in one account, so the accounts alone don't say which trade is meant. T2S compares the common reference and each client
whenever both sides give them. A term that may be left out is a wildcard, and the ledger found a match by seeking one key in one ordered tree.

| Option | Verdict |
|---|---|
| The gateway compares them | It can't: the ledger matches at once, and the other side may use no gateway. |
| Make them mandatory, as the trade date is | A side that doesn't know the other's client could never match. |
| Keep one key, and pass over the trades that disagree | The search must be bounded, as it then was at 16 steps. The 17th of a custodian's like trades would not be found. |
| Eight keys for every unmatched trade, one for each set of terms that the other side might give | Trades that give no term would pay eight times over. |
| **Group the trades by the terms that they give, with a key for each subset of those** | Chosen. A trade without them has one key, as before. The search seeks once in each group that is not empty. |

Only the chosen one was built. Keys hold a 61-bit digest of the terms. Only a trade's own counterparty could use a collision, and it gets the same match by leaving the term out.

The dearest case is a block full of unmatched instructions that give all three terms. In one run of `BenchmarkFullBlock` on a busy machine it took 132 ms of processor time, against 86 ms
without the terms, and 164 ms for a block of plain transfers. So the surcharge stays as it is. Such an instruction has eight keys of 64 bytes while it is unmatched, where others have one.

Of several matches the nearest in amount and then the oldest is taken, as before, even if a later one agrees on more terms. A client's name is not compared, since two firms would seldom spell it alike.

## A ref of the gateway's own for a corrected trade

The ledger's refusal uses up a ref, and must: otherwise any relay that kept the signed instruction could have it settle once the account was open. The gateway can't check the other side's
account beforehand either. So the corrected message gets a new ref, and the gateway keeps the pair. That is safe only because a verified receipt shows that the first ref can never settle.
After a rejection at admission, which is only the word of nodes, the second try keeps the same ref, so that at most one of the two settles.
