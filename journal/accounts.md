# Opened accounts, and dust

An account used to be any 64-bit number, and was never opened ([execution](execution.md) says why). A custodian could not use its own identifiers, a
mistyped number swallowed a delivery, and any member could give another 16 million positions of one unit, and so use up its quota.

## Where the identifier goes

Positions are most of a relay's memory, at about ten bytes each, and an identifier has up to 35.

| Option | Verdict |
|---|---|
| The identifier in every position | Not built: it would double to quadruple the books, and pages could no longer be bisected. |
| A 64-bit hash of it as the account's number | Not built: random numbers take eight bytes in a page where dense ones take one, the identifiers must still be kept, and two could collide. |
| Identifiers that are numbers as they were, and a directory for the rest | Not built: the bench would then measure a path that no real custodian takes. |
| **A directory for each member, which numbers its accounts in order of opening** | The books don't change. An account cost its identifier and about 12 bytes, in slices without pointers, and [now half of that](cost.md#paying-for-accounts-and-epochs). |

Accounts are never closed, so the directory only grows, and undoing a block only shortens it. The quota bounds it. The lookup is three dependent cache misses, which join the prefetching of a stride.

`GOGC=25 go test ./internal/ledgernode/replica -bench Blocks/two -cpu 1 -benchtime 64x`, with a million accounts and three million positions. Three runs each, side by side on a busy machine:

| | Execute, µs a transfer | Checkpoints, µs a transfer | Opening a ledger, CPU ms | The opening state of 2.5 million positions, MB |
|---|---|---|---|---|
| Numbers | 2.9–3.1 | 0.28–0.31 | 163 | 20.7 |
| Identifiers | 3.4–3.8 | 0.36–0.42 | 301 | 26.5 |

At 3,000 transfers a second that is 0.002 core more, and 4 ms more of a desk's wait. `BenchmarkMemory` gives 15.6 bytes a position, against 10.9 before: 14 MB more for a million accounts.

Founding a devnet with a million accounts first went from 2.6 s to 4.1 s, because holdings were inserted in the file's order, across 180 books at once. Taking one member at a time
and sorting its holdings brought it to 3.1 s, against 2.7 to 3.1 s for the old code in the same minute. The bench opens accounts in the genesis, so no instruction is sent for them.

An identifier is printable ASCII, where a ref may be any Unicode. A ref that looks like another costs a refusal; an account that looks like another costs a delivery.

## Dust

Depositories match free deliveries too, so that nobody receives what it didn't ask for. But the main job is a transfer that one member signs.

- *Every delivery matched* would end the main job.
- *Charging a position to whoever started it* needs a payer stored with each position, and still leaves the dust in the victim's statements.
- *Consent for each asset* (a trust line) needs an instruction for every account and bond, which is billions for a workload.
- **Consent for each account,** which is off by default: a bond can enter the account only if its member has signed.
  At first, adding to a position was always allowed, since it takes no room. But then a gift of one unit, or an issuer's of nothing that it would miss, showed whether the account held that bond.

Cash is exempt, or a new account could not be funded, nor an empty one paid. There are few currencies, and only cash agents make them.
What is unsolicited, cash included, can start no position in the second half of a member's quota. So even a member whose accounts all accept anything can't be kept from trading.
