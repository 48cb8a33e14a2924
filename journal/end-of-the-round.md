# What release 0.3 meets, and what it doesn't

The figures are those of [the last check at full size](last-check-at-full-size.md) and [on one machine](last-check-timings.md). No bug that gives a wrong answer or loses data is known. Every check and review was model-run.

## Done

| Work | What falls short, and why |
|---|---|
| Netting | Only the rate of market claims is bounded. A true bound must merge claims, which changes what members reconcile, and [that is the owner's decision](bugs/bug-659-no-quota-bounds-claims.md). Every block keeps its budget by its count of work, but a hostile day's [can still take 5 s](hostile-nights.md). Ten members' mixed gridlock was never played to its end. |
| Outside payments, `serve` and the forecast | The bench sends no locks, but [the checker's cases do](auditing-locks-and-defaults.md). The TypeScript client has no forecast. The rates of 1,000 locks and 10,000 instructions a second were measured by their authors, on earlier builds. |
| Approved relays, aliases, the supervisor and a default | No relay carries only votes, since [the approved can carry all](who-reads.md). Leaves' traffic was counted, and not searched. A defaulter's own backlog was played only on the ledger. |
| Less code and a shorter manual | Both aims are missed. There are about 200,000 lines of Go without tests, against 170,400: the rules of version 3 stay beside the new, and no deletion matched the new features. The manual has 30,000 words, against 24,000, since [cutting further lost limits](manual.md). |

## Not done

We know no reason why these can't be met, so they stay open.

| Work | Met | Missed |
|---|---|---|
| The night | All three figures at full size, on Zen 5. `repo-night`. | One night of three on 64 validators took 12.6 s, for 12. Two million trades took 45 to 50 s, for 45, and the deep book 1.7 GB, for 1.4; neither was measured again in that way. A transfer can wait for more than its own positions (bug 1406). Hostile members delay funded trades for longer than in release 0.2 (bug 1377). |
| A transfer's cost | The grey day. The highest rate. | The peak day in two runs of three. 13 µs a row, for 10. A replay of 385,000 a second, for 400,000. At 3,000 a second a row took 33 µs, for 18, when it was last measured. |
| A block's cost | Chains on the roomy deployment. A shorter interval was within a tenth of 2 s blocks, or better, on the peak day. | The roomy peak day's 2.6 s, for 2. The standard one's 3.4 s, for 3. |
| Overlapping failures | The overlap, and the black start's two times on the roomy deployment. No late row in the breach or the lost region. | Late rows in the black start (bug 1405). The breach's p99 of 3 s was not shown, nor a drop as the version changes at full size. |

[What stands in the way](last-check-at-full-size.md#what-stands-in-the-way) has the measurements.

## What we would do next

1. Rows that miss a block at a drop or a return. They are most of the peak day's slowest 1%, and each loses a whole interval.
2. Bugs 1406 and 1377. Both change the order of outcomes, so they are cheapest before version 4 is released.
3. A ledger node's start, which is most of a black start's first 12 s.

## What we had wrong

- **A redesign deleted a fix with its test.** Bug 514 came back with the simpler standbys, and only the old cases found it. Run those after each redesign, and not only at the end.
- **A fix at the end made two new bugs** (1346 and 1396), and both were found within minutes by checkers that had not written it.
- **One machine can't hold the whole last check.** The trials, the promises, the seeds and the old cases shared 32 cores and one disk, and many failed runs were the rig's. They are reported as failed all the same.
