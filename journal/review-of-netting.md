# A model-run review of version 4's run

It covered [the check](checked-netting.md), [the run](one-run.md), and bugs 413, 415 and 659. Times are single runs on a crowded Xeon.

## Found

- [865](bugs/bug-865-a-follower-lost-its-cover.md) and [866](bugs/bug-866-a-later-unit-held-a-claim.md), both mended, and [867](bugs/bug-867-a-returning-node-decides-again.md), which is open.
- **A hard night is late.** 520,000 mixed trades in chains and circles had their first receipts after about 45 s and their last after 62 s, with one of four validators down. With that one returning midway it was 74 s. The audit allows 62 s. Transfers took 3 and 7 s at most.
- **Claims still have no fixed bound.** Bug 659's own test passes unchanged, and the growth that is left is slow. It is now a listed limit.
- By our reading, each member can have a night's decision discarded three times, by revoking keys. That is part of bug 287.

## What held

| Tried | Result |
|---|---|
| 3,000 random days of five kinds, made by `76608ced` in versions 2 and 3 at six budgets, and replayed with restores | Each block had the same outcomes, positions, clock and checkpoint |
| Five nights of 80,000 to 200,000 trades in version 3, on both builds | The same outcomes in the same blocks, and the same state |
| Real processes: a network of `76608ced`, upgraded in the backlog of 90,000 mixed trades. Then 160,000 more, with one validator killed twice during the decision | No violation, and no late row |
| 8,000 small nights of each kind, against all subsets: trades that don't wait, partial runs, and last calls | No senior could have had its juniors' places. In version 3, 8 of each could |
| The same with `after` links, once bug 865 was mended | 2, against 7 in version 3. One follower would have had to net with others, and one leader lost its cover to an equal |
| 760 further seeds of the plain ledger's days | Only bug 866 |
| A `MODIFY` without room, between two steps of a listing | The trade can be listed twice, but it is left out of the input, since its try is on the agenda |
| `BenchmarkDay`, mixed | 91.4% of 200,000, and 90.9% of 500,000 |

## Changed tests

| Test | Judgement |
|---|---|
| Those of 659, 665, 713, 717 and 718 | Confirmed: the same but for their marks |
| `own_block_test.go`, for 413 and 415 | Confirmed. It has all four of 415's old cases, requires the ending in each one's own block, and requires that strangers' trades end as on an idle ledger |
| `scripts/promises/issuer.py` | Confirmed. An undecided command printed no JSON before, and was repeated just the same |
| `layout_test.go` | Confirmed. It allows one file one goroutine, which runs only while its caller waits, and reads only its input |
| The last case of the script `runs` | It recorded bug 865. Its follower now has no priority, so that the case still shows that a follower waits for all slices |
