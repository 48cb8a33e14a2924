# A custodian's day in ISO 20022, and a second ledger to check it

The register, the business day, links, repos, pledges, cash and market claims each needed messages, and a check that didn't share the ledger's mistakes.

## Which message for what

| Need | Chosen | Passed over, and why |
|---|---|---|
| Repo | `sese.033`, read as a `sese.023` under three other names | Two `sese.023` with `REPU`: nothing then binds the closing leg. A reader of its own would have repeated the whole vocabulary. |
| Pledge and release | `semt.013` between `AWAS` and `PLED` | A free delivery: the bonds don't change owner. Taking them does, so that is a `sese.023`. |
| Withdrawal | `camt.050`, answered by `camt.025` | A future date is refused, since the ledger would pay at once. |
| Market claim | `sese.032`, and then a trade of no securities | Only a `camt.054`: a back office couldn't hold or cancel it. |
| `BEFO` | Refused | It would tie a trade that is already open. The other can say `AFTE`. |

The gateway drops an `AFTE` whose trade it knows to have settled, since the ledger no longer tells that from a failure. If the trade settles between that look and the entry, the instruction is rejected as `INVL`, and must be sent again.

## What the naive ledger found

It was written from the pages alone, and compared on random days at five budgets, with undone blocks and restores. The last run was of 800 days.

- Under a backlog, the ledger dated `repaid` before the trade had entered.
- Six points that the pages left open, which they now settle.
- The budget shows in one more way: a linked side that is matched late, while the clock is behind. The random days avoid that, and [the page](../docs/specification/lifecycle.md#the-settlement-clock) says so.
- Its own mistake, on one day in 400: it listed a pass's fresh trades once, but a link's notice can now make one fresh between two windows.

Playing the tutorial in messages found that a member who was admitted later couldn't ask for an empty account's statement: the gateway looked for opening books that it never had.

## Speed

Single runs, on three cores that also ran four validators.

| | 10 rows | Many rows |
|---|---|---|
| Gateway, 500 ms blocks | 0.59 s | 20,000 in 18.5 to 20 s, with 1.3 ms of CPU each and 300 MB; 100,000 in 147 s, with 1.5 ms and 710 MB |
| TypeScript client, 2 s blocks | 2.2 s | 100,000 in 18.4 s, with 17.4 s of CPU; 773 MB before the changes below |

The gateway's profile is flat: a third in system calls for its files, a fifth in parsing XML. Writing XML by hand cut user time from 0.86 to 0.77 ms a message, and left the wall time as it was. Larger turns and 128 workers gained nothing, and were taken out.
The TypeScript client's small changes gained nothing beyond noise.
