# Checking the promises from outside

[The promises](../docs/specification/promises.md) are checked by the audit and by a second checker, on records of what clients sent and got back while validators failed.
This page keeps the results, newest first, with every run that missed.

## With standbys, funded trades and forgeries

[The list](../scripts/promises/PROMISES.md) now has 60 promises of the documents. The new checks' author wrote none of the code under test.
**No run had a wrong answer or lost data. `siege-3000` misses the ten seconds, and a stall's traffic is not flat.**
Members shared six clients, but for the siege of 30 validators, which had 180. Every run shared its cores with other work, some of it at the lowest priority, which counts as full too.

| Commit | Case | Seed | Validators | Rows | Worst wait | Cores full for | Late | Broken |
|---|---|---|---|---|---|---|---|---|
| `b2279d26` | `full-rate` | 370786 | 18 | 240,000 | 3.11 s | 6 s |  |  |
| `b2279d26` | `frozen` | 764887 | 18 | 44,477 | 9.23 s | 18 s |  |  |
| `b2279d26` | `emergency` | 607835 | 18 | 41,761 | 4.93 s | 2 s |  |  |
| `b2279d26` | `rot` | 185155 | 18 | 57,472 | 4.84 s | 10 s |  |  |
| `b2279d26` | `standbys` | 160444 | 7 | 156,957 | 7.04 s | 40 s |  |  |
| `b2279d26` | `lost-archives` | 297391 | 7 | 340,150 | 7.15 s | 208 s |  |  |
| `b2279d26` | `bucket` | 194386 | 7 | 475,150 | 8.24 s | 178 s |  |  |
| `b2279d26` | `collateral-power` | 213243 | 7 | 29,943 | 3.27 s | 112 s |  |  |
| `b2279d26` | `pruning` | 11591 | 7 | 900,000 | 3.55 s | 64 s |  |  |
| `b2279d26` | `lasting-debts` | 975849 | 7 | 11,000 | 1.62 s | 16 s |  |  |
| `b2279d26` | `new-version` | 184537 | 18 | 22,000 | 2.90 s | 2 s |  |  |
| `56960645` | `set-cutoffs` | 986520 | 7 | 6,000 | 1.44 s | 48 s |  |  |
| `56960645` | `siege-3000` (floods) | 144851 | 30 | 674,509 | 24.01 s | 138 s | `ten-seconds` |  |
| `56960645` | `drafts` | 119562 | 18 | 31,314 | 4.44 s | 84 s |  |  |
| `dae06831` | `amnesia` | 669283 | 18 | 115,930 | 7.66 s | 96 s |  |  |
| `dae06831` | `turncoats` | 764927 | 18 | 63,954 | 10.99 s | 112 s | `ten-seconds` |  |
| `dae06831` | `siege-3000` (floods) | 904830 | 18 | 674,386 | 12.66 s | 184 s | `ten-seconds` |  |
| `dae06831` | `miscompute` | 899160 | 18 | 35,000 | 3.06 s | 60 s |  |  |
| `dae06831` | `blackouts` | 790892 | 18 | 119,038 | 9.56 s | 160 s |  |  |
| `dae06831` | `forge-36` (over a third forges) | 860347 | 18 | 12,000 | 2.69 s | 56 s |  |  |
| `dae06831` | `crowd` | 231156 | 18 | 16,729 | 4.86 s | 76 s |  |  |
| `dae06831` | `forge-55` (over a third forges) | 539195 | 18 |  | 2.58 s | 72 s |  |  |
| `dae06831` | `collateral-chaos` | 281501 | 18 | 30,122 | 4.83 s | 168 s |  | `no-crash` |
| `dae06831` | `governance` | 810636 | 18 | 25,092 | 5.48 s | 142 s |  |  |
| `dae06831` | `observers` | 176724 | 18 | 78,282 | 8.58 s | 154 s |  |  |
| `dae06831` | `standbys` | 301818 | 7 | 157,011 | 8.05 s | 160 s |  |  |
| `dae06831` | `collateral-power` | 140997 | 7 | 29,943 | 4.77 s | 146 s |  |  |
| `dae06831` | `chaos-forgotten` | 277317 | 18 | 29,338 | 6.61 s | 156 s |  |  |
| `dae06831` | `thirds` | 29118 | 18 | 78,231 | 13.50 s | 162 s | `ten-seconds` |  |
| `3904e4f0` | `long-stall` | 813090 | 18 | 3,800 | 2.59 s | 190 s |  | `flat-stall` |
| `3904e4f0` | `bucket-rotation` | 855359 | 7 | 475,150 | 1.18 s | 256 s |  |  |
| `5707d0f3` | `lost-archives` | 297391 | 7 | 340,150 | 1.18 s | 156 s |  |  |
| `5707d0f3` | `night-desks` | 652475 | 7 | 274,000 | 12.44 s | 116 s |  |  |
| `5707d0f3` | `forge-results-36` (over a third forges) | 780960 | 18 | 12,000 | 2.63 s | 64 s |  |  |
| `5707d0f3` | `forge-55` (over a third forges) | 828883 | 18 |  | 2.53 s | 116 s |  |  |
| `5707d0f3` | `bucket` | 346753 | 7 | 475,150 | 0.60 s | 252 s |  |  |
| `6884c695` | `forge-36` (over a third forges) | 419114 | 18 | 12,000 | 2.51 s | 64 s |  |  |
| `6884c695` | `collateral-power` | 360945 | 7 | 29,800 | 1.77 s | 152 s |  |  |
| `6884c695` | `drafts` | 491055 | 18 | 31,377 | 4.49 s | 142 s |  |  |
| `9b76ce3f` | `lasting-debts` | 986179 | 7 | 11,000 | 3.94 s | 64 s |  |  |
| `9b76ce3f` | `set-cutoffs` | 925220 | 7 | 6,000 | 1.06 s | 122 s |  |  |
| `9b76ce3f` | `standbys` | 176758 | 7 | 156,888 | 8.09 s | 174 s |  | `no-crash` |
| `9b76ce3f` | `set-cutoffs` | 33555 | 7 | 6,000 | 1.72 s | 128 s |  |  |
| `9b76ce3f` | `crowd` | 495128 | 18 | 16,678 | 7.17 s | 66 s |  |  |
| `9b76ce3f` | `quick` | 102668 | 7 | 2,318 | 19.25 s | 174 s | `ten-seconds` |  |
| `9b76ce3f` | `governance` | 930880 | 18 | 25,107 | 34.84 s | 202 s | `ten-seconds`, `votes-in-time`, `commands-in-time` |  |
| `9b76ce3f` | `forge-55` (over a third forges) | 415229 | 18 | 12,000 | never | 124 s | `ten-seconds`, `keeps-confirming` | `answered`, `no-crash` |
| `9b76ce3f` | `standbys` | 115759 | 7 | 156,789 | never | 474 s | `ten-seconds`, `keeps-confirming`, `quick-fallback`, `resumes`, `commands-in-time` | `answered`, `no-crash`, `standbys`, `history-kept` |
| `9b76ce3f` | `lost-archives` | 297391 | 7 | 340,150 | never | 624 s | `ten-seconds` | `answered`, `history-kept` |
| `9b76ce3f` | `long-stall` | 914334 | 18 | 3,800 | 14.24 s | 264 s | `ten-seconds` | `flat-stall` |

### What was broken

- **`siege-3000`,** on ten cores. With 18 validators, 43 of 756,970 waits were late. All those rows were sent while 30% censored, and 41 ended as `expired`. The bench counts only the other two, since it times a row from its give-up time. With 30 validators 10,478 were late, and the desks sent up to 8.8 s late.
- **D30, in `long-stall`.** At 20 rows a second, the batches' traffic of the 12 running relays together rose from about 60 KB/s to about 190 KB/s. Memory stayed within the check.
  A stall of 275 s without the prober, at `dae06831`, showed a bound: 211 KB/s at 160 s, and a flat 12 KB/s from 200 s. Relays are busy in turn, so clients probably take their backlog to each.
- **`no-crash`, in `collateral-chaos`.** A running validator was restarted, and its new ledger node ended since `ledger/lock` was still in use. The validator tried again after 100 ms, and no row was late.
- **`thirds` and `turncoats`** had 142 and 8 late waits, on full cores. Neither was played again.
- **Bug 286** showed in `lost-archives` at `9b76ce3f`, with up to four runs and several builds on six cores. Members with rising refs waited 19 to 22 s. Of the five with random refs, one waited 51 s, and four had rows unanswered at the end.
  The two emptied archives were still fetching, hence `history-kept`. A third had the whole history. The bug's seeds were on time later, but on cores with more room, so that shows no mend.

The other late runs at `9b76ce3f` were on those same six cores.

### What the checker had wrong

- The first run of `standbys` gave a validator and its ledger node one address, so the first machines never started. The second took the checker's own kills for crashes. Those are now excused, only for that link and for 19 s.
- The first run of `forge-55` demanded answers, and no crash, where the documents promise a halt. That case now has `alarms` in their place.
- A first `night-desks`, of 400,000 trades at `6884c695`, was ended at a limit of 9 GB and has no verdict. One height had lasted over 20 s, on full cores. The case now has 250,000. Of its ten funded trades six overtook the backlog, and 24 instructions awaited their turn.

Not played: B16, a standby that only lags, a market claim that outlasts 60 days, zones, holidays, a damaged object in a bucket, `migration.py`, and the cases that the table lacks.

## With lanes, collateral and buckets

[The list](../scripts/promises/PROMISES.md) now has 53 promises of the documents. The new checks' author wrote none of the code under test.
**No run had a wrong answer or lost data. Three broke the ten seconds.** Each run had a new seed, and its members shared six clients. Most ran three at a time on ten cores.

| Commit | Case | Seed | Validators | Rows | Worst wait | Cores full for | Late | Broken |
|---|---|---|---|---|---|---|---|---|
| `afb1b440` | `collateral-chaos` | 388000 | 18 | 30,000 | 2.87 s | 124 s |  | `audit` |
| `7b66358c` | `amnesia` | 134541 | 18 | 116,204 | 4.83 s | 18 s |  |  |
| `7b66358c` | `blackouts` | 744773 | 18 | 119,047 | 4.88 s | 32 s |  |  |
| `7b66358c` | `bucket` | 194386 | 7 | 475,150 | 16.45 s | 58 s | `ten-seconds` |  |
| `7b66358c` | `chaos-forgotten` | 785131 | 18 | 29,167 | 2.40 s | 82 s |  |  |
| `7b66358c` | `collateral` | 446082 | 18 | 30,000 | 2.94 s | 42 s |  | `audit` |
| `7b66358c` | `flood` (floods) | 977383 | 18 | 41,534 | 5.24 s | 64 s |  |  |
| `7b66358c` | `lost-archives` | 379759 | 7 | 340,150 | 1.12 s | 0 s |  |  |
| `7b66358c` | `turncoats` | 947238 | 18 | 64,101 | 4.69 s | 82 s |  |  |
| `4cc6923d` | `desks-forgotten` | 42208 | 18 | 77,224 | 8.69 s | 184 s |  |  |
| `4cc6923d` | `full-rate` | 476244 | 18 | 240,000 | 3.89 s | 32 s |  |  |
| `4cc6923d` | `horizon` | 529048 | 18 | 16,822 | 4.84 s | 96 s |  |  |
| `4cc6923d` | `night` | 292495 | 7 | 175,000 | 7.04 s | 180 s |  |  |
| `4cc6923d` | `outages` | 422962 | 18 | 78,345 | 7.13 s | 88 s |  |  |
| `4cc6923d` | `pruning` | 426584 | 7 | 900,000 | 2.79 s | 170 s |  |  |
| `4cc6923d` | `rot` | 733274 | 18 | 57,409 | 4.70 s | 128 s |  |  |
| `4cc6923d` | `stampede` | 769877 | 30 | 31,260 | 4.72 s | 66 s |  |  |
| `4cc6923d` | `thirds` | 27658 | 18 | 78,345 | 5.14 s | 210 s |  |  |
| `724b63d2` | `frozen` | 416643 | 18 | 44,468 | 6.62 s | 0 s |  |  |
| `724b63d2` | `midnight-slow` (wrong clocks) | 311539 | 18 | 22,000 | 4.02 s | 0 s |  |  |
| `724b63d2` | `miscompute` | 899434 | 18 | 35,000 | 2.88 s | 0 s |  |  |
| `b482526a` | `bucket` | 346753 | 7 | 475,150 | 40.23 s | 244 s | `ten-seconds` |  |
| `b482526a` | `chaos-forgotten` | 31336 | 18 | 29,365 | 2.61 s | 100 s |  |  |
| `b482526a` | `collateral-blackouts` | 364989 | 18 | 45,487 | 2.16 s | 124 s |  |  |
| `b482526a` | `collateral-chaos` | 121285 | 18 | 29,994 | 1.74 s | 162 s |  |  |
| `b482526a` | `governance` | 54299 | 18 | 25,020 | 4.59 s | 24 s |  |  |
| `b482526a` | `lost-archives` | 297391 | 7 | 340,150 | 20.98 s | 106 s | `ten-seconds` |  |
| `b482526a` | `rollback-30` | 307178 | 18 | 19,000 | 2.67 s | 8 s |  |  |

`migration.py` kept its 470 checks at `7b66358c` (seed 215908), and 466 at `b482526a` (seed 47729). Before lanes, `rot` kept all at `1e71a1e9` (seed 230855).
`make test-promises` passed at `3505ad3c`, where `doctor.py` noticed all 106 falsehoods. It also noticed the 15 about links, repos, pledges, totals, dates and cut-offs in each run of `collateral-chaos`.

Not exercised: `flat-stall`, `large-payout`, B16 and D31. Nor were a cut-off for free deliveries, `SET_CUTOFFS`, zones, holidays, a repo whose bond is repaid, a claim that starts on hold, or a damaged object in a bucket.
No case with observers, a new version or a siege was played. The bucket was MinIO's server on the same machine.

### The late runs

All three are of networks that prune, and remember only 2,000 refs. They are bug 286. The chain went on, and only some of the 20 members waited.

| Run | Late rows | From | Who waited | Cores busy |
|---|---|---|---|---|
| `bucket`, 194386 | 376 | 10 s after two validators returned on empty disks | two members with random refs, and one without | 90 to 97% |
| `bucket`, 346753 | 11,206 | 24 s after that return | four with random refs, and four without | 92 to 99% |
| `lost-archives`, 297391 | 1,172 | the killing of two validators | four with random refs. The fifth waited 8 s, and all others 5 s | 83 to 94% |

The cause is not known. A random ref must be checked against its member's history, so that is the first place to look. On cores with room `lost-archives` had no wait over 1.12 s. `bucket` was never judged on such cores.

### What else was found

- The audit knows no cut-offs, and took each transfer that missed one for a broken promise. That is the `audit` in the table. In those two runs the checker's own replay knew the cut-off, and agreed with every outcome.
  The bench now refuses a cut-off that applies to its rows, so these cases' load has only free deliveries. The stories alone now meet the cut-off. One run of `collateral-blackouts` at `724b63d2` was refused before it began.
- `tidewater status` gave no receipt for a claim that had ended, and the documents didn't define a ref's key. Both have since been mended.

### What the checker had wrong this time

- It expected `short of cash` of a coupon in a currency that is not registered. It now expects `unknown currency`, registers that, and then expects `short of cash`.
- In the first run of `collateral` (`1e71a1e9`, seed 479110) a story traded a bond before it was issued, and the replay took the time from answers that have none. Two stories waited in vain for a claim's `status`.
- In the first run of `bucket` (`afb1b440`, seed 967332) it didn't know that a devnet writes its configurations anew. So the restarted nodes had no bucket, and no old history. That run was stopped. Its load had no late row.

## With format 2

[One checker](../scripts/promises/README.md) now plays the cases, and [its list](../scripts/promises/PROMISES.md) has 40 promises. Its author wrote none of the code under test.
Within the documents' assumptions, no run had a wrong answer or lost data. The networks were small, and the members shared six clients. B16 and D31 were not played, nor were `chaos`, `backlog`, `siege` and `siege-3000`.

### After the last changes

20 runs at `4a074f0c`, each on three to five cores, which the test suite shared at first. `migration.py` kept all its 448 checks.

| Case | Seed | Validators | Rows | Worst wait | Cores full for | Late | Broken |
|---|---|---|---|---|---|---|---|
| `amnesia` | 276130 | 18 | 46,535 | 4.69 s | 74 s |  |  |
| `blackouts` | 707290 | 18 | 47,597 | 7.26 s | 128 s |  |  |
| `chaos-forgotten` | 923170 | 18 | 29,269 | 3.63 s | 142 s |  |  |
| `desks-forgotten` | 548350 | 18 | 61,455 | 6.55 s | 70 s |  |  |
| `emergency` | 546430 | 18 | 16,618 | 4.85 s | 18 s |  |  |
| `flood` (floods) | 611560 | 18 | 16,646 | 10.57 s | 42 s | `ten-seconds` |  |
| `flood` (floods) | 651970 | 18 | 16,521 | 8.44 s | 56 s |  |  |
| `frozen` | 575230 | 18 | 44,411 | 8.19 s | 2 s |  |  |
| `full-rate` | 971110 | 18 | 240,000 | 3.23 s | 4 s |  |  |
| `governance` | 23530 | 18 | 25,026 | 4.64 s | 4 s |  | `audit` |
| `horizon` | 402460 | 18 | 16,909 | 4.58 s | 46 s |  |  |
| `lost-archives` | 772930 | 7 | 340,150 | 2.85 s | 34 s |  |  |
| `midnight-slow` (wrong clocks) | 709390 | 18 | 22,000 | 4.23 s | 24 s |  |  |
| `miscompute` | 178720 | 18 | 14,000 | 3.58 s | 34 s |  |  |
| `new-version` | 591070 | 18 | 22,000 | 5.63 s | 76 s |  |  |
| `outages` | 842170 | 18 | 31,395 | 4.89 s | 44 s |  |  |
| `sleepers` | 503350 | 18 | 48,738 | 7.78 s | 0 s |  |  |
| `stampede` | 985060 | 30 | 20,807 | 4.77 s | 14 s |  |  |
| `thirds` | 705790 | 18 | 31,245 | 4.40 s | 140 s |  |  |
| `turncoats` | 74950 | 18 | 42,693 | 4.77 s | 0 s |  |  |

Not exercised: damage-mended, flat-disk, flat-stall, large-payout, only-delays

The audit objects to `governance` because it knows nothing of convictions. `thirds` first broke `past-statements`, by the checker's own mistake below, and the six runs with all the stories were judged again. So were both of `flood`, for `steps`.
One of those had a row wait 10.57 s, on full cores. The client's pool of relays and the default number of relays changed after these runs. Some further runs were stopped unfinished, for lack of time.

One run of `quick` broke D23. `user revoke --name` was killed and run again, and then gave an error in place of its receipt. That was [bug 278](bugs/bug-278-a-revocation-run-again.md). The story now asks for the receipt by its ref.

### While the code was changing

47 runs from `e547d3fd` to `dc4d4679`, mostly two at a time on four cores, beside builds. So the cores were often full.

| Case | Seed | Validators | Rows | Worst wait | Cores full for | Late | Broken |
|---|---|---|---|---|---|---|---|
| `horizon` | 416770 | 18 | 16,855 | 6.17 s | 100 s |  |  |
| `crowd` | 239290 | 18 | 16,681 | 7.24 s | 68 s |  |  |
| `emergency` | 305410 | 18 | 41,740 | 7.32 s | 74 s |  |  |
| `frozen` | 869260 | 18 | 44,471 | 10.68 s | 36 s | `ten-seconds` |  |
| `governance` | 605950 | 18 | 25,083 | 6.10 s | 98 s |  | `receipts`, `handovers`, `own-receipts`, `never-lost` |
| `leap` (wrong clocks) | 792910 | 18 | 8,000 | 7.68 s | 30 s |  |  |
| `long-stall` | 709030 | 18 | 3,800 | 2.62 s | 36 s |  |  |
| `midnight-fast` (wrong clocks) | 59890 | 18 | 22,000 | 3.31 s | 18 s |  |  |
| `midnight-slow` (wrong clocks) | 71290 | 18 | 22,000 | 5.38 s | 14 s |  |  |
| `miscompute` | 65140 | 18 | 35,000 | 3.80 s | 22 s |  |  |
| `new-version` | 362470 | 18 | 22,000 | 3.27 s | 30 s |  | `restarts`, `never-lost`, `history-kept`, `feeds` |
| `orphan-no-cut` | 25960 | 18 | 14,000 | 2.90 s | 20 s |  |  |
| `rollback-30` | 747670 | 18 | 19,000 | 3.44 s | 54 s |  |  |
| `rot` | 229000 | 18 | 57,478 | 5.07 s | 34 s |  |  |
| `wiped` (over a third loses disks) | 515020 | 18 | 12,000 | 2.86 s | 78 s |  | `answered`, `restarts`, `history-kept`, `feeds` |
| `wrong-date` (wrong clocks) | 362740 | 18 | 12,000 | 3.31 s | 36 s |  |  |
| `amnesia` | 43690 | 18 | 34,851 | 16.67 s | 140 s | `changes`, `ten-seconds`, `commands-in-time` |  |
| `chaos-forgotten` | 313810 | 18 | 14,672 | 6.79 s | 220 s |  |  |
| `desks-forgotten` | 959500 | 18 | 42,211 | 22.46 s | 206 s | `ten-seconds`, `commands-in-time` | `gateway`, `daily-statements` |
| `night` | 534400 | 18 | 175,000 | never | 266 s | `ten-seconds`, `keeps-confirming` | `answered`, `restarts`, `never-lost`, `history-kept`, `feeds` |
| `thirds` | 922870 | 18 | 31,371 | 7.74 s | 132 s |  |  |
| `blackouts` | 685540 | 18 | 23,808 | 4.93 s | 138 s |  |  |
| `brink` | 221500 | 18 | 14,987 | 4.74 s | 64 s |  |  |
| `desks-churn` | 741490 | 18 | 24,982 | 6.43 s | 172 s |  | `audit` |
| `full-rate` | 816040 | 18 | 240,000 | 30.39 s | 80 s | `ten-seconds`, `full-rate` |  |
| `leap-start` (wrong clocks) | 756280 | 18 | 8,000 | never | 16 s | `ten-seconds` | `outcomes`, `positions`, `proven-positions`, `answered`, `accounts`, `coupons`, `statements`, `audit`, `never-early` |
| `lost-archives` | 855370 | 18 | 156,861 | 7.01 s | 74 s |  |  |
| `night` | 281350 | 7 | 175,000 | 9.04 s | 6 s |  |  |
| `orphan` (over a third loses disks) | 477670 | 18 | 14,000 | 4.58 s | 66 s |  |  |
| `orphan-reserve` (over a third loses disks) | 966220 | 18 | 14,000 | never | 8 s | `ten-seconds`, `keeps-confirming` | `answered`, `restarts`, `never-lost`, `history-kept`, `feeds` |
| `outages` | 950140 | 18 | 15,696 | 5.08 s | 10 s |  |  |
| `pruning` | 854350 | 18 | 300,000 | 4.40 s | 264 s |  |  |
| `rollback-36` (over a third is rolled back) | 636460 | 18 | 19,000 |  | 152 s |  | `answered`, `restarts`, `history-kept`, `feeds` |
| `skewed` (wrong clocks) | 750790 | 18 | 15,702 | 7.80 s | 136 s |  | `audit` |
| `sleepers` | 279160 | 18 | 14,681 | 12.45 s | 150 s | `ten-seconds` |  |
| `stale` | 156520 | 24 | 11,261 | 5.31 s | 114 s |  |  |
| `stampede` | 799150 | 24 | 10,441 | 4.73 s | 46 s |  |  |
| `stuck` (slow machines) | 406540 | 18 | 6,258 | 4.56 s | 24 s |  |  |
| `turncoats` | 250900 | 18 | 21,333 | 9.75 s | 126 s |  | `audit` |
| `wrong-date-start` (wrong clocks) | 231640 | 18 | 12,000 | 5.01 s | 54 s |  |  |
| `full-rate` | 262510 | 18 | 240,000 | 3.19 s | 2 s |  |  |
| `lost-archives` | 366190 | 7 | 340,150 | 2.73 s | 16 s |  | `history-kept` |
| `lost-archives` | 831460 | 7 | 355,426 | never | 148 s | `ten-seconds`, `commands-in-time` | `answered` |
| `pruning` | 967840 | 7 | 900,000 | 1.50 s | 0 s |  |  |
| `flood` (floods) | 283540 | 18 | 16,678 | 9.30 s | 46 s |  | `outcomes`, `positions`, `due`, `audit`, `never-early` |
| `logjam` | 385840 | 18 | 47,008 | 5.68 s | 0 s |  |  |
| `starved` (slow machines) | 813850 | 18 | 180,000 | 3.25 s | 4 s |  |  |

Not exercised: none

| Runs | Why |
|---|---|
| `orphan-reserve` | **Three final blocks were lost,** and the chain stopped: [the limit on copies of a block](limit-copies-of-a-block.md). |
| `leap-start` | **6,316 transfers got a wrong `expired`:** [the limit on a quorum's clocks](limit-a-quorums-clocks.md). That outcome now uses their refs up too. One reuse of a ref got no answer, which was not traced. |
| `wiped`, `rollback-36` | The chain stalled for good, and lost nothing: [the limit on lost records](limit-lost-records.md). |
| `frozen`, `amnesia`, `sleepers`, `desks-forgotten`, `full-rate`, `night`, `lost-archives` | Late or unanswered on full cores. The first five were on time with cores of their own, at the same rate or more. The last two were then made lighter: `night` has 7 validators, and `lost-archives` no waiting trades. |
| `skewed`, `turncoats`, `desks-churn` | A false alarm of the audit, since mended. It took the later block that proves a receipt by history for the outcome's own. |
| `flood` | Flooders filled their own quota, and were rightly refused. Their rows that could stay open are now left out. |
| All else | The checker's mistakes, below. |

Two more runs never began. With 180 clients on about two cores, the bench redialled for nine minutes, made a million goroutines, and ignored SIGTERM. That was not tried again.

### What the checker had wrong

- It took the answer `ref already used` in a stall for a new confirmation (`stalls-safely`).
- It guessed the name of a receipt's field `as_of`, and so went by the block's time (`past-statements`). Only a stall across a day's end showed that.
- It allowed no step for a shortage to a dated trade that doesn't wait, though the documents do while the clock is behind (`steps`).
- It killed a gateway before that had any state, and expected reports from before its next start (`gateway`, `daily-statements`).
- It restarted `new-version` with a build that lacks the version, and `night` with another genesis. It also asked the old ports after a restart had moved them.
- It counted archives 67 s after two had lost their disks (`history-kept`). They took about 80 s to fetch 1,376 heights.
- It relied on the bench's record of tables, which is absent if only a conviction changes them (`governance`).

When it was written, the documents gave no bytes for a feed's page, books, a day's statement or a receipt by history. So it leaves those proofs to `tidewater verify`.

### Fault tests that changed since release 0.1

The gateway's tests, and those of withdrawn rules for stamps and backlogs, were compared by their names and descriptions, and not line by line.

| Change | Verdict |
|---|---|
| Four tests of a bare quorum use desks that sign with no time | **Weaker.** With real desks three failed: [bug 273](bugs/bug-273-a-bare-quorum-and-a-real-desk.md). Since mended, and restored. |
| Bug 37's test gives its signature a time | **Weaker.** The old case still fails, and is now a test of bug 112. |
| The story `anchors` allows 700 ms for a seal, where it allowed 30 | **Weaker.** Since restored: a relay that has appealed passes the certificate on to two anchors. |
| Five stories hold only relays to their limits, and no longer leaves | **Weaker,** by design. Since restored: only a relay that shares its cores delays its leaves. One scene of `roll-call` allows a trip of 10 ms more than at 0.1, since the proposer collects late. |
| The backlog's tests | Stricter on endings, at five budgets. **Weaker** on a stranger's delay, which only a benchmark measures. |
| The test of relays that are cut off in turn uses the real client | More realistic, but its seeds were chosen for the old desk. |
| The test of terms whose hashes begin alike | Gone, with no successor. |
| The alert on archives may take a minute longer | Accepted, since it now checks their stake too. |
| Other desks that sign with their time, the client's tests of stamps, the founders' archives, the mempool's larger blocks | As strict. The test of ten flooders also passes with its old order and limit. |

## The last check of format 1

An independent check played 75 runs of real processes at `06c18299`, with seed 938665, side by side on 28 cores of one machine. Simulations shared those cores. Its judge noticed all 28 records that were falsified to test it.
Of its 47 promises, 27 were kept in every run, 19 were broken, and the one about 2,000 validators was not exercised. 59 runs broke nothing. Later commits changed the TypeScript client, `rotate-keys`, how a receipt is written to a descriptor, and [when a leaf takes a spare uplink](bugs/bug-245-seals-kept-from-captured-leaves.md).

| Case | What happened | Why |
|---|---|---|
| 36% of stake is rolled back to true snapshots | Two final chains. Every node halted when they met | [A limit](limit-snapshots-of-a-machine.md) |
| Most ledgers are lost while the rest are cut off | 771 receipts lost their block | [A limit](limit-copies-of-a-block.md) |
| 71% starts with fast clocks | 6,988 rows expired a day early | [A limit](limit-a-quorums-clocks.md) |
| 30,000 trades fall due together, with near give-up times | 78 lapsed with no try, and thousands had their first try after that time | [246](bugs/bug-246-lapsed-between-two-turns.md), and [the rule](../docs/specification/lifecycle.md#rules) |
| 36% returns on empty or copied disks | It stalls | [A limit](limit-lost-records.md) |
| In an outage, a needed validator gets a wrong date, or starts slow over a day's end | Waits of 46.0 and 19.9 s | [A limit](limit-started-with-a-wrong-date.md) |
| On 80 validators with 30% away, ledger nodes are very slow | A wait of 32.5 s | [83](bugs/bug-83-slow-ledger-nodes.md) |
| A member feeds retries | A stranger's funded payment waited 66 cycles | [213](bugs/bug-213-a-fed-backlog-of-retries.md) |
| `siege` at 3,000 a second | **A wait of 119 s,** while its nodes got 5.5 of their 12 cores. Played again with cores to itself and a higher priority, 11.0 s, and 457 rows late | Probably [110](bugs/bug-110-false-bundles-are-read.md) and [77](bugs/bug-77-collapse-on-crowded-machines.md); not traced |
| `siege`, a flood, and a backlog with 256 batches to a block | Waits of 14.9, 19.2 and 15.2 s on full cores. Played again in that way, 7.5, 8.5 and 3.2 s | The same |
| Strangers attack every port | A wait of 52 s. The attackers also overloaded the process that ran the desks, and the checker's own transfers took 6.4 s. The control ran out of open files | Undecided |

One more alarm was the checker's. Most open bugs have no case in it, and it doesn't use the TypeScript client.

Before that, at `f1d337f8` and with seed 641803, we replayed 12 cases beside two runs of the test suite. Eight kept every promise, one had late dated trades and a late statement, and three collapsed on full cores, with waits of 54 and 97 s or no answer. On a quieter machine those three took 4.2, 5.9 and 8.1 s for an ordinary row, though a validator or a dated trade was still late in each.

[The five workloads](performance.md#after-the-numbered-bugs) and [the fault trials](performance/faults.md) were played at `97663f6a`. So were all 54 fuzz targets, for 30 s each, which found nothing.
Of over 460 mutants we had time for 115. One survived and one didn't compile, and both are killed now. At `4eeefb1a`, `tidelab sim` passed 2,300 new seeds, 2,200 with `--changes` and 2,100 with `--rivals --forgetful`.
Of 681 simulated attacks on 40 equal stakes at `97663f6a`, which is nine seeds of each, one had a wait of 10 s: [bug 245](bugs/bug-245-seals-kept-from-captured-leaves.md).

## After the fixes for backlogs, archives and amendments

An independent check judged 38 runs of real processes at `b068ed09`, before those fixes, with seeds 530340 and 530341. Most had two or three cores. It found no loss or wrong answer that was not known. These broke a promise:

| Case | What happened | Why |
|---|---|---|
| The cases of the five limits below, played again | As below. 786 of 3,763 receipts lost their block when the ledgers were lost | Limits |
| Trades with priority, and single tries, in backlogs | The wrong trade settled, or one was refused or delayed | Bugs 115, 145 and 149 to 151, [since mended](bugs/bug-151-refused-for-want-of-a-backlog.md) |
| On 80 validators with 30% away, ledger nodes keep crashing | A wait of 57.6 s | [105](bugs/bug-105-crashed-ledger-nodes-in-an-outage.md) |
| `siege` on 18 validators and six cores | Waits of 11 to 13 s | Not traced |
| Members flood, and one sends bursts through the same client, on three cores | Waits of 36 s | [184](bugs/bug-184-quiet-members-behind-a-file.md) and 77 |
| Four cases on full cores | Waits of up to 56 s with every height in emergency mode, slow returns, and one statement that came too late | Probably [77](bugs/bug-77-collapse-on-crowded-machines.md); no control was played |

Five runs were spoilt by jumps of the machine's clock, and were clean with the second seed. Two alarms were the checker's.
New cases kept their promises: 92 attested blocks were replaced, always by a lower iteration. A censor that aimed at one member delayed it by 5.2 s on six cores, though by 33 s on three. A stall's memory and a pruning relay's disk stayed flat.
36.7% of stake could not forge, and at 55% every honest relay halted. With forged results an observer stalled without an alarm.

At the same commit `tidelab sim` passed 8,800 new seeds, 8,800 with `--changes` and 8,700 with `--rivals --forgetful`.

## After the fixes for floods, clocks and forks

An independent check played 45 runs of real processes on one machine at `2993f4b5`, with seed 972700, and most cases once. Its judge noticed all 28 records that were falsified to test it. These broke a promise:

| Case | What happened | Why |
|---|---|---|
| 36% of stake is rolled back to true snapshots, and reaches only those who were cut off | Two final chains, with 3,234 and 5,331 receipts. All 30 nodes halted when they met. With 30% nothing broke | [A limit](limit-snapshots-of-a-machine.md) |
| 68% lose their ledgers while 28% is cut off | 773 receipts lost their block, and the chain stopped | [A limit](limit-copies-of-a-block.md) |
| 36% returns on empty or copied disks | It stalls | [A limit](limit-lost-records.md) |
| 71% starts with clocks two days fast | 7,297 rows expired a day early | [A limit](limit-a-quorums-clocks.md) |
| With 30% away, another 4% gets a wrong date, or starts 30 s slow over a day's end | Waits of 47.9 and 22.0 s | [A limit](limit-started-with-a-wrong-date.md) |
| On 80 validators with 30% away, ledger nodes of 6% keep crashing, or are very slow | Waits of 46.7 and 38.5 s | [105](bugs/bug-105-crashed-ledger-nodes-in-an-outage.md), [83](bugs/bug-83-slow-ledger-nodes.md) |
| On four cores, 30% returns on empty and old disks in a burst, or equivocates in one | Waits of 37.7 and 24.0 s. On eight cores none was late. **At `cf174e89` four were enough** | [77](bugs/bug-77-collapse-on-crowded-machines.md) |
| Three more cases of outages on four cores | Validators were back after 11.4 to 19.9 s, and dated trades waited 11.7 s | [77](bugs/bug-77-collapse-on-crowded-machines.md) |
| `siege` on 12 cores, and the same at 3,000 a second | Waits of 15.3 s. At 3,000, 41 dated rows were just late, and no ordinary one | Probably [110](bugs/bug-110-false-bundles-are-read.md) and 77; not traced |

In each siege one trade stayed unmatched, since its flooding buyer was at [its own quota](bugs/bug-114-busy-member-refused.md). Four new cases were played again after errors in the cases themselves, and two false alarms about the gateway were the checker's.
The cases with clocks that jump or are wrong before an outage, with one slow ledger node on 30 validators, and `logjam` now keep every promise. So do revoked keys, dismissals, convictions and a new version. Nothing ran on 2,000 validators.

Eighteen cases were played again at `102ddb3b`, with seed 431177, once each and with the same checker. None gave a wrong answer, and sixteen kept every promise. The cases of the limits, of bugs 83 and 105, and of empty and old disks in a burst were not among them.
**The siege at 3,000 a second had become worse:** ordinary rows waited 12.2 s and dated ones 14.5 s, on a busy machine. We have not traced that, and the fixes for bugs 110 and 140 lie between the two runs. In the other case a validator was back after 11.3 s, on four cores.

## After the numbered bugs' first fixes

An independent check played 57 runs of real processes on one machine, with 18 to 100 validators, on commits from `d399b7e8` to `1e78fa21`. Most cases ran once, and before the last of those. These broke a promise:

| Case | What happened | Why |
|---|---|---|
| 36% of stake is rolled back with its files' identities, and reaches only those who were cut off | Two final chains. Only 3 nodes of 30 raised the alarm, 32 s after the cut healed | [8](bugs/bug-8-old-disks-forked-the-chain.md) |
| Relays with 49.6% lose their ledgers while the others are cut off | 460 receipts lost their block, and the chain stopped. With 39% nothing broke | [A limit](limit-copies-of-a-block.md) |
| 36% returns on empty or copied disks | It stalls, and no longer forks | [A limit](limit-lost-records.md) |
| 70% starts with fast clocks | Instructions expire early | [9](bugs/bug-9-clocks-that-jump.md) |
| 70% of clocks jump for 6 s | A wait of 10.2 s | [9](bugs/bug-9-clocks-that-jump.md) |
| A needed validator's clock shows another date | Waits of 32 to 48 s | [73](bugs/bug-73-wrong-clocks.md) |
| Ledger nodes are very slow, or one keeps crashing, in an outage | Waits of 38 and 35 s | [83](bugs/bug-83-slow-ledger-nodes.md), [105](bugs/bug-105-crashed-ledger-nodes-in-an-outage.md) |

The other cases kept every promise, among them `siege` at 3,000 transfers a second (6.6 s at worst), `logjam`, `skewed` and `sleepers`. Nothing ran on 2,000 validators.

## With backlogs and attackers together

Someone who had written none of the system listed the promises afresh, and played five new schedules on new stake tables at `5ac29ca`.
**No run gave a wrong answer, and no node's final height fell. Outages, stalls, lost disks and equivocation made no row late. Attackers that fill blocks did, and so did a small `max_block_batches`.**

All ran on 18 cores of one machine, with their data in memory, where a sync costs nothing. Each had 150 s of 3,000 rows a second, bursts of 12,000, and `--lifecycle 0.3`.
The seed is that of both the workload and the bench. Late rows are the report's count, and the worst wait that was owed 10 s is the second checker's.

| Schedule | Validators, relays | Stakes | Seed | Late rows | Worst, s | Note |
|---|---|---|---|---|---|---|
| `brink` | 160, 49 | Four of 6%, three classes below them, and twenty of one unit | 8801 | 0 | 8.57 | Through two observers, with days of 30 s. It confirmed with a third less one unit away, and stalled at a third |
| `amnesia` | 200, 56 | Each 97.2% of the one before, and 9.2 × 10^18 in all | 8805 | 0 | 6.44 | With `--keep-blocks 64` |
| `flicker` | 110, 35 | One of 21%, one of 9%, and the rest lognormal | 8804 | 0 | 5.93 | All 41 equivocators were accused, and nobody else |
| `logjam` | 150, 38 | Lognormal, up to 9% | 8802 | **10,264** | **16.09** | Late only under attack |
| `logjam`, at `928cd7d` | the same | | 8802 | **4,395** | **15.44** | Played again because the rule on padding had changed. The others have not run on that code |
| `logjam`, with `max_block_batches=32` | the same | | 8802 | **209,366** | **57.34** | Late before any attack, too |
| `siege` | 120, 50 | Fifty equal ones, and seventy of about a quarter of that | 8803 | **636,737** | **no answer** | **275,188 rows were never answered.** Other work took up to a third of the cores |
| `siege`, with the cores to itself | the same | | 8803 | **276,021** | **90.41** | Played only to find the cause. Every row was answered |

**The misses.** None is repaired.

- In `logjam`, the backlog of the 26 s stall was cleared in time. The late rows came while 30% played `stuff` and then `censor`, after the honest 30% that had been paused was back.
  The honest validators then used 9.4 cores, against 5.6 before the attack, and the attackers used 7.5. About one core was idle.
- In `siege`, rows were late from the first burst on, under `replay`, and went on being late under the flood of 6,000 a second and under `stuff`. With the cores to itself, it settled 475 rows a second in one 10 s in which 7,052 were offered.
  The honest validators used 9 to 10 cores, the attackers 7 to 9, and none was idle. The busiest honest relay sent up to 20 MB/s. Ledger nodes that restarted took up to 63 s to catch up.
- So both were short of cores. An honest relay had about a third of a core or less, where [the hardware rule](../docs/operating.md#hardware) asks for 0.8, and 1.9 in a burst. And a flood is outside the assumption **Timely**.
  That may explain the misses, but we have not shown that more cores would prevent them.
- With 32 batches to a block, the stall's backlog took until 70 s to clear, against 44 s with 1,024. That is not only for want of cores. The simulator, at `b0fd0b3`, played the first 66 s on computers that were 3% busy, and 79,182 rows were late.
  From 55 to 60 s it answered 850 rows a second, with 85,000 waiting and blocks back to back. With 256 and with 1,024 batches, no row was late by 62 s.

Two trials at `b0fd0b3` came first, at 300 rows a second, on five cores that were crowded with other work. Both missed, and neither gave a wrong answer.
`logjam` with 32 batches on 24 validators had 48,101 late rows and a worst wait of 67.0 s (seed 8791). `brink` on 26 had 14,803 and 22.0 s (seed 8792). In them, 2 of 14 and 3 of 9 restarts took too long to vote.
In the simulator, the first 66 s of the first made no row late, with 32 batches or with 1,024.

**Beyond the two checkers,** two short scripts judged the eight runs, and found nothing wrong.

- A row that was sent after any other had its receipt is in a later block, unless its ref was used twice. No node called a height attested after it had called it final.
- Every validator ended within eight heights of the tip, but for the four that `brink` retires. Two of those had been paused through that change, and their ledger nodes then warned that no peer delivers a block that their history lacks.
- Relays refused about 3,200 private calls with no token, an altered one, or one for another node, and answered none. In 129 tries, no member saw another's ref.
- In about 16,000 polls of single transfers, none had an outcome or a receipt before it was final, and none went back from final.

**Not shown.** Only three attested blocks were replaced, each by a lower iteration: one in `logjam` at `928cd7d`, and one in each trial. None was in `flicker`. The exact replay was skipped in the first `siege`, since rows went unanswered.

## With ledger nodes as processes of their own

Someone who had written none of the system played nine schedules at `dfae353`, each once, on new stake tables. They ran on one machine of 32 cores, at load averages of 22 to 64.
The audit, the second checker and a third short script found no wrong answer in 777,000 rows. No attested block was replaced in any run, so only the stories and the simulator have tested that.

| Validators, and rows a second | What happened | Late rows | Worst wait that was owed 10 s |
|---|---|---|---|
| 36, 600 | 30% lost power and returned on intact, empty and old disks. Then came a pause, a third less one unit away, exactly a third, a one-way cut, and a power cut of all | 0 | 6.6 s |
| 44, 500 | 33% equivocated across a partition. Then 30% equivocated, lied and dropped votes | 0 | 4.8 s |
| 32, 500 | 30% computed wrong results. Stakes and keys changed during two outages | 0 | 6.2 s |
| 56, 400 | In forced emergency mode, cuts, pauses and power losses of under 2 s followed each other for 74 s. Then the coming proposers were paused | 0 | 4.9 s |
| 48, 1,000 | Everything lost power during a change, and 70% returned. A ledger node was killed every 2 to 5 s, also while every relay was needed | 0 | 6.5 s |
| 40, 400 | `churn-7719` | 0 | 6.1 s |
| 30, 600 | Ledger nodes alone: those of 30% of stake were killed, frozen, killed over and over, and lost their directories. Then all were killed, and all were frozen for 13.6 s | 3,701, all from the freeze of all | 17.8 s |
| 40, 600 | With 30% down, the other ledger nodes were killed, some were rolled back, and those of 23% were frozen for 16 s. Later, validators with 30% were frozen without their ledger nodes | 4,602, all from the freeze of 23% | 18.9 s |
| 34, 300 | In a quorum of 67%, the clocks of 66% were five minutes fast, and those validators restarted five times | none was owed | |

The bench can't signal a ledger node alone, so a script did that by process id. The checkers were not told, and so they call those kills crashes.

In the last run one stall ended with four empty blocks, and the first receipt came 5.4 s after the last validator's first vote, and 10.0 s after the restart. The audit's `resumes` gave 0.00 s,
because the validators' status said that they vote only once the chain had moved. Starting its clock at the first vote would ask too much where ledger nodes are still catching up, so the record now has the event `caught_up`, which needs no final height.
In three stalls of ten validators on one machine it came 0.2 to 0.8 s before `voting`, and the slowest first receipt 0.45 s after it.

`TestOneSlowClockInABareQuorumDoesNotStopTransfersAfterAStall` once allowed 10 s from a restart of 66% of stake. That asked more than the promise: only 67% is up, and a restarted validator counts only after 10 s.
It now allows 6 s to vote and 10 s more. The old limit would be missed narrowly in a few seeds, with 10.7 s at worst in twenty.

## After the work on backlogs

Someone who had written none of the system played eleven runs with new seeds, and four new schedules: `boomerang`, `turncoats`, `skewed` and `unrest`. Each was played once, with `--lifecycle 0.3`, and judged by the audit and the second checker.
**No run gave a wrong answer, and no node's final height fell. With wrong clocks and an outage together, dated and waiting trades got their endings up to 27.7 s after they were due.**

One network ran at a time, on 27 cores. The runs of 250 validators had a million accounts, and all but the first kept their data in memory, where a sync costs nothing. The first six ran on `bd9a6c1`, and the others on `c5b8fc1`.

| Schedule | Validators, stake | Rate | Seed | Worst, s | Late rows | Note |
|---|---|---|---|---|---|---|
| `churn-21` | 250, solana | 3,000 | 9101 | 6.47 | 0 | **the second checker failed `outcomes`**, by its own error |
| `boomerang` | 250, solana | 3,000 | 9102 | 6.21 | 0 | |
| `turncoats` | 250, solana | 3,000 | 9103 | 6.79 | 0 | |
| `unrest`, with every process killed during a joint vote | 250, solana | 3,000 | 9104 | 6.00 | 0 | **it failed `statements`**, by the prober's error. This was SIGKILL, and no real power cut |
| `sleepers` | 250, solana | 3,000 | 9105 | 6.18 | 0 | |
| `blackouts` | 250, solana | 3,000 | 9106 | 6.57 | 0 | |
| `churn-22`, through observers | 120, zipf | 1,500 | 9107 | 6.08 | 0 | the prober crashed, so nothing was polled |
| `turncoats`, with the ambush | 60, equal | 500 | 9108 | 6.11 | 0 | |
| `skewed` | 100, solana | 1,000 | 9109 | **27.69** | **2,714** | ordinary rows waited 4.46 s at worst |
| `stalls` | 250, solana | 3,000 | 9110 | 6.22 | 0 | |
| `boomerang`, through observers | 100, zipf | 1,000 | 9111 | 5.89 | 0 | |

**The miss.** In `skewed`, 27% of stake was down, and 16% had clocks that were two minutes slow, so every quorum needed some of those. Blocks kept coming, but their time gained only 4 s in 28, and trades fall due and lapse by that time.
It jumped to the present once the 27% was back. Proposers with slow clocks repeat their parent's time, and relays with slow clocks refuse the jump that would make it up. [This is not repaired](clocks.md). Clocks that were wrong by 3 s made no row late.

**The checker's errors.** All three are repaired.

- It believed that a lapsed trade had had its first try only if the record held that step. But a desk that changes relays hears only the newest step, and 76 of that run's 13,553 lapsed trades lacked it. One of them was short when it fell due,
  and covered only after it was to give up. The checker now also takes a first try from its own replay, and the same record then passes. `doctor.py` has a 27th falsehood, a trade that lapses without its first try, and each is noticed.
  A review found two gaps in that repair, both now closed. It took any closing block for a first try, even one that runs no cycle. And it never asked how long such a trade had been covered when it lapsed.
  A second review found that this was weaker where a pair of blocks has no receipts. Now a trade that any closing block finds covered has no excuse, as at first.
  Two older gaps remain: a trade whose first try went unheard could settle after its give-up time unnoticed, and one that was covered at its first cycle could be skipped and then lapse short.
- Before the first change, the prober gave `tidewater verify` a file of handovers that didn't exist yet. So nine statements were never verified offline, though they agreed with the books.
- It gave `tidewater permit` a flag that this doesn't have.

### On 2,000 validators, after that work

The same person chose the schedules and seeds of the first three. These ran pinned, once each, at `c5b8fc1` with `--lifecycle 0.3`, and both checkers judged them. In the first three `probe.py` asked every tenth validator.
Every row was answered, and the exact replay agreed with every outcome.

| Schedule | Seed | Worst, s | Late rows | Restarts that took too long to vote | Note |
|---|---|---|---|---|---|
| `unrest`, with a real power cut at 56 s | 9204 | **11.98** | **12,232** | **318 of 2,000** | Nothing was reversed, and 165,583 answers from before the cut were the same after it |
| `boomerang`, without bursts | 9201 | 8.18 | 0 | **1 of 79**, at 10.2 s | **Three validators' final heights fell** |
| `turncoats` | 9202 | 6.11 | 0 | **1 of 92**, at 10.4 s | |
| `blackouts`, without bursts | 9302 | **11.42** | **2,075** | **33 of 215**, up to 18.8 s | |
| `sleepers` | 7201 | **10.25** | **37** | **5 of 91**, up to 13.1 s | The seed that had failed before |

In the first row each validator counts from when its process started, which was 4 to 9 s after the bench had been told to start it, and the late cases are the audit's. Counted from that command, the worst wait is 19.49 s, and 87,136 were late.
318 validators took over 10 s to vote there. The slowest relay took 36 s, and fetched blocks more slowly than the chain made them; we have not found out why. The desks lost power too, and sent some rows up to 27 s late.

**The heights that fell.** Each of the three had restarted on a disk from when it was a relay, and had since become a leaf. Its consensus was soon sure of the chain, while its API still read the old ledger.
The API now answers nothing from a ledger that is behind the node (`094d6f2`). The same schedule had passed on one machine before that, so only the new test shows the repair; we did not play it on 2,000 again.
After it, another person played `boomerang` and `sleepers` on 100 validators at 1,000 rows a second (`5b4c3a5`, seeds 9201 and 9202). Both kept every promise, with worst waits of 6.18 and 6.11 s.

[Earlier runs of `sleepers` and `blackouts`](busy-relays.md#what-that-gained), with their bursts, show what the work gained.

## With changes of the table and waiting trades

The promises were listed afresh from the requirements and the documents, and three new schedules were written: `sleepers`, `blackouts` and `churn-N`. They ran with `--lifecycle 0.3`.
**No run gave a wrong answer, and no node's final height fell. On 2,000 validators both `sleepers` and `blackouts` broke the 10 s promise, by far more than they do now.**

### On 2,000 validators

These ran pinned, with 16 validators on each pair of cores, at 3,000 transfers a second. Some VMs lost up to 24% of their time to their host. The runs ended 25 s after the last row.
Late rows are the report's count.

| Schedule | Commit | Rows | Late | Unanswered | Worst, s | Restarts that took too long to vote |
|---|---|---|---|---|---|---|
| `sleepers` | `67b285b` | 734,106 | **382,478** | **48,506** | | **69 of 97** |
| `sleepers`, with fewer duplicate fetches | `5c58178` | 734,106 | **453,738** | **66,053** | | **47 of 97** |
| `blackouts` | `67b285b` | 714,626 | **619,044** | **378,553** | | **110 of 224** |
| `succession-drop`, ordinary rows | `1ec414b` | 450,000 | 0 | 0 | 6.36 | **25 of 57**, up to 26.1 s |
| 500 new keys and 400 restarts, ordinary rows | `a856d24` | 270,000 | 0 | 0 | 4.31 | **2 of 400**, up to 11.2 s |
| `four-outages`, ordinary rows | `a856d24` | 666,000 | 0 | 0 | 4.87 | 0 of 628 |

In the first three, a change that had been asked for also stood still for over 40 s. The exact replay needs every row answered, so their outcomes were judged only by the audit, which
allows for the unanswered ones, and no closing positions were compared. Earlier runs of the fourth and the fifth had 14,175 and 26,630 late rows, and led to repairs.

The relays drained a backlog of such trades at about 4,200 rows a second, against 3,000 arriving. The returning relays that we traced were starved rather than stuck. Each had 0.2 to 0.9 core with one or two more threads waiting, and
replayed blocks about as fast as the chain grew. That explains the miss, and doesn't excuse it. No real power cut was played, and `probe.py` did not run at this size.

### On one machine

Two or three networks ran at a time on 32 cores that had other work too. Load is the highest one-minute average.

| Schedule | Validators, stake | Rate | Seed | Load | Worst, s | Late rows | Note |
|---|---|---|---|---|---|---|---|
| `sleepers` | 80, solana | 1,000 | 7101 | 358 | 24.44 | **38,787** | starved |
| `blackouts` | 80, solana | 1,000 | 7102 | 358 | 28.53 | **40,578** | starved |
| `churn-1` | 60, zipf | 600 | 7103 | 358 | 23.66 | **7,101** | starved |
| those three again, on `a7fd79b` | | | | 43 | 5.99 | 0 | |
| `sleepers` | 64, solana | 600 | 7104 | 100 | 5.52 | 0 | **seven leaves voted after 11 s**: the first bug below |
| the same, repaired | | | | 143 | 6.25 | 0 | the slowest leaf took 5.1 s |
| `churn-4`, through observers | 100, solana | 600 | 7108 | 198 | 13.10 | **1,782** | the second bug |
| the same, repaired | | | | 48 | 5.50 | 0 | |
| `blackouts`, through observers | 60, zipf | 400 | 7110 | 48 | 5.55 | 0 | |
| `blackouts`, with a window of 30 s, twice | 64, solana | 600 | 7105 | 143 | | **29, 7** | see below |
| `churn-2`, `-3`, `-5`, `-6` and `-7` | 60 to 80, four shapes | 400 to 600 | 7106 to 7113 | 75 to 198 | 7.56 | 0 | |
| `rolling-upgrade` | 60, zipf | 400 | 7109 | 198 | 6.89 | 0 | |
| `sleepers`, `blackouts` and `churn-8`, on `86c9875` | 80, 100 and 60 | 500 to 1,000 | 7301 to 7303 | 154 | 6.20 | 0 | |
| `sleepers`, and `blackouts` through an observer, on the final code, `b3544f2` | 60, solana and zipf | 600 | 7401, 7402 | 79 | 5.97 | 0 | |

In the three starved runs, each network got about three cores while 60 to 100 of its threads waited for one, and the late rows came when the load passed 100.

With the short window, 29 rows reused a ref from beyond it. Without an archive they got no answer. With archives, 26 were rejected as never carried out, and 3 got no answer just after
30% of stake had restarted. [The rules](../docs/refs.md) allow all of that, but both checkers call it broken. In the run with archives, the replay of all other rows agreed.

### What it found

Each has its line and its test in [bugs.md](bugs.md).

1. A leaf that slept through its relays' new keys was slow to return if a relay as stale as itself answered first.
2. Through an observer, every change held receipts up for 4 s.
3. Ready votes from before a rollback were added to later ones, so a version could start short of its 90%. A test of the node showed this, once.
4. A validator said that it voted while it still lacked the ledger that the table expected of it.

### The checker itself

It had been extended along with the features, and four of its checks had come out weaker than the documents. `ref already used` was accepted if any waiting row had that ref, even a later one. An ordinary
transfer could have its receipt in a block without a committee. A waiting trade was looked at only when it lapsed. Newcomers to a joint electorate were not held to voting in time. All four are closed,
and it no longer takes the nodes' word for the tables. Two attested blocks of one iteration were thought to slip through if neither became final, but don't. `doctor.py` now has 26 falsehoods, and each is noticed.

### Fault tests that changed

| Change | Verdict |
|---|---|
| The forgers of results finish their attack | As strict. The assertions are the same, and still demand that the false block became final. |
| The simulator allows steps, and *too old* from a relay that is no archive | As strict for endings. Each step is held to the naive ledger, and archives must still answer. |
| Withholding a piece by process, `RefsKept = 0`, the ref index's damage tests, accounts that accept what is unsolicited | As strict. They keep the old cases reachable. |
| The test of a member's backlog, for that of bounded lapses | As strict, together with the ledger's trials at tight limits, and a mutant for matching what has expired. |
| A leaf's batch is ignored, and no longer banned | Weaker, since the rule itself changed. |
| The simulator retires an archive only while another is whole | Weaker, and so undone. It had been narrowed after a seed failed. A retired archive now [goes on serving its history](changing-roles.md). |
| A newcomer whose change was withdrawn may go on serving | Weaker, and so undone. A newcomer now serves only from its handover on. |
| The test of forgetting refs has 9,000 entries for 20,000; that of 10,000 waiting trades a second allows a block more | Weaker than when first written. Neither replaced an older test. |
| The audit gives a change up to 195 s | That can't fail in a run of 150 s. So it now also allows only 45 s without movement, and a turn more behind a change that can't be ready. The second checker allows 40 s. |
| `TestForksAndPowerLossesChangeNoResult` ran without waiting trades, which broke its bound | The bound was wrong: 9 of 300 runs broke it, with such trades or without. It now demands the exact number of blocks after every step, and runs with both. |

## Before the table could change

The second checker and the audit judged every run below. **No run gave a wrong answer, and no node's final height fell. The 10 s promise was missed
in three cases: a one-way cut during a burst, a stall's backlog on too few processors, and stake that was needed while still banned.** The first and the last [have been repaired since](#after-the-repairs).
Waits are timed by [the rule](../docs/specification/workloads.md#who-is-connected-and-what-is-late),
so a stall's backlog counts from when 70% is connected again.

### On 2,000 validators

These ran in [the usual setting](performance/earlier.md#the-setting) on `f5fc935`, at 3,000 transfers a second with bursts of 12,000. Every row was answered.

| Schedule | Rows | p99, s | Worst, s | Late rows | Slowest first vote after a restart, s |
|---|---|---|---|---|---|
| `baton` | 1,008,000 | 3.56 | 4.05 | 0 | leaf 4.9, relay 6.8 |
| `stalls` | 864,000 | 5.28 | 6.55 | 0 | leaf 4.5, relay 6.6 |
| `crossfire` | 1,062,000 | 3.40 | 6.34 | 0 | leaf 5.4, relay 8.6, or 10.3 with a lost disk |
| `mute` | 684,000 | 18.80 | 21.58 | **65,697** | |

In `mute`, the three cuts that came with a burst gave waits of 17 to 22 s, and the two without one 10 and 15 s.
Fourteen other runs of that size, on various commits, broke no promise. They include `handover`, `dark`, `mass-return`, `long-absence`, `attacks` and
[a schedule of 16 faults](performance/2000/compound-faults.json) that used to fail.

### On one machine

Three networks at a time ran on 12 cores of a machine that had other work too, and `probe.py` questioned every node.

| Schedule | Commit | Validators, stake | Rate | Seed | p99, s | Worst, s | Late rows |
|---|---|---|---|---|---|---|---|
| `dark` | `fa87b3a` | 40, equal | 1,500 | 5113 | 16.94 | 17.73 | **52,168** |
| `handover` | `fa87b3a` | 40, giant | 1,000 | 5111 | 2.69 | 3.04 | 0 |
| `mute` | `fa87b3a` | 40, equal | 1,000 | 5102 | 5.69 | 8.26 | 0 |
| `mute` | `fa87b3a` | 80, solana | 1,500 | 5106 | 9.20 | 10.13 | **679** |
| `crossfire`, through observers | `fa87b3a` | 40, zipf | 500 | 5115 | 3.13 | 3.43 | 0 |
| `random-10` | `fa87b3a` | 40, giant | 500 | 5151 | 5.22 | 7.22 | 0 |
| `random-9`, through observers | `fa87b3a` | 40, zipf | 500 | 5150 | 2.72 | 2.99 | 0 |
| `stale` | `fa87b3a` | 40, equal | 300 | 5105 | 2.63 | 2.90 | 0 |
| `third` | `fa87b3a` | 40, equal | 500 | 5119 | 2.36 | 2.60 | 0 |
| `dark` | `9d3b90e` | 40, equal | 1,500 | 5113 | 18.96 | 20.94 | **48,030** |
| `equivocate` | `9d3b90e` | 40, zipf | 500 | 5153 | 2.45 | 2.55 | 0 |
| `baton`, through observers | `9d3b90e` | 48, zipf | 500 | 5152 | 3.23 | 4.40 | 0 |
| `random-11` | `9d3b90e` | 40, giant | 500 | 5154 | 12.16 | 15.79 | **2,374** |
| `stale` | `9d3b90e` | 40, equal | 300 | 5105 | 2.71 | 3.42 | 0 |
| `stalls` | `9d3b90e` | 40, equal | 1,000 | 5116 | 3.47 | 4.19 | 0 |
| `under-third` | `9d3b90e` | 40, zipf | 500 | 5121 | 2.42 | 2.61 | 0 |

In one more run, 45% of stake forged transfers. All 12 honest relays halted, as they should.

In `random-11` the chain stopped for 12 s with 71% connected. Validators that had attacked were restarted honest, and were needed 10 s later. The clock
counted them, but their peers' bans last 30 s.

`dark` with equal stakes has 21 relays check the whole backlog at once, so it depends on the processors that they get. On `55ae9fd`, with less
other work on the machine, its worst wait was 6.55 s.

### After the repairs

The same schedules were played again by those who made the repairs. The audit judged all three runs, and the second checker the two large ones.

| Schedule | Validators | Commit | p99, s | Worst, s | Late rows |
|---|---|---|---|---|---|
| `mute`, the same seed | 2,000 | `6bc5cac` | 3.68 | 5.90 | 0 |
| `mute`, another seed | 2,000 | `a65c09f` | 4.11 | 6.36 | 0 |
| `random-11`, the same seed | 40 | `a65c09f` | 3.93 | 4.51 | 0 |

A first repair of `mute` had left 33,100 rows late ([journal](failover.md#relays-that-hear-but-arent-heard)). The backlog on too few processors is not repaired.

### On earlier commits

Of 36 runs on six commits from `e99d16a` to `55ae9fd`, 13 had late rows, with waits of up to 38 s. All 13 ran at load averages between 90 and 485 on 32 cores, so they
show mostly what starvation does. Four were of `mute`. In three of the 13, restarted validators took too long to vote or 10 s passed without a receipt.

One shows a cliff. In `stalls`, starved relays with lost disks got no nonce into a block in the 10.2 s that the chain still moved. The chain then stalled until the
other 30% came back, 43 s later.

The check also found a fault in the report and the audit. They gave a validator with a lost disk another 30 s after a pause, which excused 16 s of rows. That is fixed.
The second checker raised two false alarms, also fixed: it compared a statement with a later height, and its prober once reached another network on a reused port.

## A second review of format 2's changed tests

Another reader found these weaker than before.

- Four tests of the client had been loosened so as to pass on a busy machine. They now run on an imagined clock, and are as strict as at first.
- The checker's cases `night`, `lost-archives` and `pruning` have 7 validators in place of 18. `lost-archives` has a shorter outage, and `pruning` none. `history-kept` waits longer, and `steps` goes by the ending's clock.

We played the old `night` and `lost-archives` once each at `024dd5df`, on 16 and 14 quiet cores. Both kept every promise.

The reader also found that the tests of joint signature checks met their edge cases in a cache, and never in the equation. That is mended.

## A review of lanes, the log of checkpoints, buckets and the assembly

A reader who wrote none of these went through them, and through the tests that changed after `f3d39445`.

### What was wrong

All four are mended, each with a test that failed before. No receipt was wrong.

| Fault | Test |
|---|---|
| A volume that was harmed between its upload and the day when its blocks left the disk was not read again. So an archive could drop the last sound copy. | `TestAVolumeThatIsHarmedWhileItsBlocksAreOnDiskIsMadeAgainBeforeTheyLeave` |
| A relay that dropped a large envelope, since its dispatch had run out, told the desk that it was replicated. | `TestALargeEnvelopeThatARelayDropsIsNotCalledReplicated` |
| A relay that had restarted, and filled a slot a second time, dropped its large envelopes when a block took the first batch. | `TestARelayThatLosesItsDiskAndFillsASlotAgainLosesNothing` |
| With full links nothing settled: see [lanes.md](lanes.md#what-we-had-wrong). | `TestRelaysThatShareAFullLinkKeepSettlingAndSpeedUpWhenItHasRoom` |

A second case of the first became [bug 285](bugs/bug-285-dropped-without-a-second-reading.md).

### What held

The assembly's bounds hold by hand: a column stays below 2^56, and below 2^61 once it is folded. Four fuzz targets ran for 40 s each against `math/big`, the curve's library and `crypto/sha256`, with 480,000 inputs in all. The build with `purego` passes too.

Seven real validators ran three times, for 110 to 170 s, under 370,000 rows in all: twice a mixed day, and once a night of repos. Three of them had AVX-512 switched off. Two were archives that shared a bucket in SeaweedFS, with volumes of 32 heights or 1 MiB.
Every few seconds one was killed, 16 times in the middle of an upload, and twice all were. Its files were then flipped, cut short, removed or rolled back, or an object was deleted, and it was often killed again as it returned. In two runs the build skipped to a checkpoint whenever one was offered.
Of the checkpoints that were fetched, 14 came by their changes and 14 whole. No node halted, and the audit found no promise broken. Statements from both archives equalled a plain archive's, 60 old receipts named the right blocks, and `bucket check` passed.

### Tests that got weaker

The old mempool took over a hundred tests with it. Most were of rules that are gone: claims, tabs, the lottery and repacking. Fifteen that tested promises which remain are back, some in a new form.

- Those of full links and of overload now send envelopes. With each transfer signed alone, as before, all four failed, and we repeated only one of them with the pace. In it one relay carries about 450 such transfers a second in blocks of 4 MiB, where the test asked for 1,000.
- After a power cut, what a relay had stored is checked again. The old test forbade that.
- That earlier iterations' batches are checked before later ones' has no test now. Nor has a slow clock that is corrected while a batch waits.
- `TestManifestDoesNotGrowWithEachCheckpoint` compares the 20th with the 40th and allows 5%. It compared the 2nd with the 7th, and allowed nothing.
- `TestReplaysBelowTheirBarDoNotUseUpTheirSendersShare` asks that 1 MiB of replays arrive, and not 2.
- The test of a stored book's copy, and that of the lots of prepared instructions, went with their code. So did the TypeScript test that was expected to fail for bug 190, which is now a stated limit.
- A checkpoint's pieces are no longer tried at each size around a full answer, but once, with the largest rows.
