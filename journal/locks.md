# Delivery against an outside payment

**Problem.** A custodian matched a free delivery, held it while it paid elsewhere, and the seller transferred the bonds away. The ledger's only cash was what an agent had credited here. A lock must never expire by the ledger's clock, since the ledger may stall by design.

## Where the locked bonds are

| Option | Why not, or why |
|---|---|
| An account for each lock, named by its terms, with no other state | Accounts are never closed. At 1,000 a second that is 86 million a day |
| One vault for each account, and a table of locks beside the trades | The trade would end as `settled` while the buyer had nothing. Listings, claims and statements would each need the table |
| **One vault, and the trade stays open** | Chosen. Until it locks, it is a free delivery into the vault, so queues and netting needed no change. Afterwards it is in no queue |

The vault's name has `~pledge~` in it, because version 3 let members open an account with any other name. The lock rides on the free kinds, so a program that knows nothing of locks books no cash. For the same reason `locked` has nothing as moved.
An ordinary trade pays for one test of a pointer that it already had, and an instruction in memory for two more pointers.

## How both sides unlock without racing a payment

The race: both cancel while the payment is on its way, and the buyer has paid for nothing.

- **A deadline,** after which the payment can't be made and both may cancel. It costs no block. But a payment on a stalled second network can become final after its deadline, and the buyer would have to know not to sign.
- **The agent first says on the ledger that it pays.** Chosen. It costs one more block, and the ledger puts the two in one order. No clock is involved. Afterwards only the seller can give way, by delivering.

That step also solved a problem that we had not seen at first. Two locks can have the same hashes, as when both desks repeat a trade under new refs. The first one's secret would deliver the second unpaid. The step's ref follows from the terms, so the ledger's own rule for refs lets it happen once, and the secret delivers only after it. The agent therefore needs no record of used hashes, and no journal.

## The agent

Secrets, the step's ref and the payment's id are all derived from one seed and the terms. On a second Tidewater network the ref makes the payment once. With folders the taker deletes the message, so "write it unless it is there" would pay twice. It is staged under a hidden name before the step, and sent by one rename.
A change of a payer's account between a crash and the restart would have paid again under another member's refs. So the agent keeps `books.json`, and refuses that.

## What the tests found

Random days against `naive` at five budgets failed on one day in 200. A `CANCEL` of the agent's awaited its turn, and the funded trade was locked ahead of the clock, since that looked only at what its two members had waiting. 1,600 days passed after the fix.

## Left as it is

- Lock instructions count as rare kinds in a block's load, about 5.5 KB a trade. Load goes by the first byte and no version, and builds of version 3 must measure a block alike.
- After a repayment, rounding can leave under a minor unit for each lock in the vault.
- The audit replays a bench's workload, which has no locks, so [other rules](auditing-locks-and-defaults.md) judge them.

## Figures

`BenchmarkOutsidePayments`, one run on ten cores that other work shared: 60,000 trades at 1,000 a second, with 2 s blocks and a drop of 30% on each network. The median was 6.7 s, the p99 8.5 s and the worst 8.8 s.

At 1,000 trades a second, the slowest ended after 8.4 to 8.5 s, with a p99 of 8.0 to 8.4 s. That is three runs of `BenchmarkOutsidePayments` on 32 cores, with two networks of ten validators that each lose 30% of stake.

## Where the time goes

The medians of those three runs were 5.4, 7.3 and 5.8 s. A trade takes four blocks in turn: the lock, the start of the payment, the payment, and the secret. The drops of 30% hardly showed. So the next gain is a shorter interval, and not less work.
