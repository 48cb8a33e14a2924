# What the later fixes cost

**The problem.** Each fix records its own cost. We also needed the sum of the 80 commits from `31dc82aa` (old) to `d71c637a` (new).

**The result.** At 10,000 transfers a second and through a power cut, waits and the relays' processor time are the same, within the noise. In the ledger's benchmark, a transfer with two signatures takes 2% longer to execute at the median, and 16% longer beside a backlog. Those two cases keep 6 MB more.

## The method

The builds ran alternately, old first, three times each with no warm-up, on an otherwise idle 32-core VM (AMD EPYC) with `GODEBUG=cpu.avx512f=off`. No run was left out or repeated.

Each run first played a minute of uneven load from a new seed, on 36 validators, of which 24 are relays. All lose power at 35 s, and start again at 40 s. Both builds made the same 600,000 rows.

    tidelab workload --out load --validators 36 --scenario power-cut --fault-at 35s --fault-for 5s --duration 60s \
        --rate 10000 --accounts 300000 --bonds 15000 --busy-members --matched 0.5 --random-refs 0.25 --seed 52817
    tidelab bench --workload load --out results

Then the three cases of `BenchmarkBlocks`, in `internal/ledgernode/replica`, ran side by side as three processes, with `GOGC=25`, `-cpu 1` and `-benchtime 64x`. That is half of the usual 128 blocks, to save time.

## Every run

The order was old 1, new 1, old 2, and so on. The VM's host has other tenants, and the first row is how long the VM's cores waited for the host's, in all. A relay counts with its ledger node.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 | Medians, old and new |
|---|---|---|---|---|---|---|---|
| Waiting for the host, s | 1.5 | 12.1 | 62.7 | 2.1 | 8.0 | 21.2 | |
| **The load** | | | | | | | |
| Late rows | 0 | 0 | 0 | 0 | 0 | 0 | |
| p50, ms | 1,714 | 1,686 | 1,763 | 1,675 | 1,715 | 1,705 | 1,714 and 1,705 |
| p99, the cut included, ms | 10,051 | 9,876 | 9,509 | 9,644 | 9,821 | 9,462 | 9,876 and 9,644 |
| Worst wait, likewise, ms | 11,869 | 11,483 | 11,305 | 11,446 | 11,779 | 11,884 | 11,483 and 11,779 |
| Highest p99 of the first three spans of 10 s, ms | 2,771 | 2,611 | 3,410 | 2,562 | 2,639 | 2,627 | 2,771 and 2,627 |
| First receipt after the power's return, ms | 3,852 | 3,791 | 3,768 | 3,771 | 3,949 | 3,926 | 3,791 and 3,926 |
| All rows due by the return answered after, ms | 6,306 | 5,532 | 5,708 | 5,631 | 6,297 | 6,308 | 5,708 and 6,297 |
| Cores for a relay, mean | 0.273 | 0.248 | 0.268 | 0.244 | 0.256 | 0.253 | 0.268 and 0.253 |
| Cores for the busiest relay | 0.305 | 0.272 | 0.306 | 0.280 | 0.291 | 0.290 | 0.305 and 0.290 |
| Memory for a relay, MB | 504 | 486 | 501 | 471 | 487 | 526 | 501 and 487 |
| Sent by a validator, kB a second | 752 | 756 | 749 | 755 | 761 | 748 | 752 and 755 |
| **Two signatures,** µs a transfer | | | | | | | |
| Executing | 2.62 | 2.94 | 3.21 | 2.94 | 3.01 | 3.42 | 2.94 and 3.01 |
| Finalizing | 0.15 | 0.16 | 0.18 | 0.15 | 0.15 | 0.17 | 0.16 and 0.15 |
| The checkpoint | 1.52 | 1.60 | 1.92 | 1.53 | 1.79 | 1.71 | 1.60 and 1.71 |
| Live memory, MB | 190.6 | 190.6 | 189.6 | 196.3 | 195.2 | 196.3 | 190.6 and 196.3 |
| **Beside 100,000 unmatched sides** | | | | | | | |
| Executing | 2.78 | 2.81 | 3.18 | 3.19 | 3.26 | 3.36 | 2.81 and 3.26 |
| Finalizing | 0.16 | 0.16 | 0.20 | 0.15 | 0.17 | 0.17 | 0.16 and 0.17 |
| The checkpoint | 1.58 | 1.64 | 1.94 | 1.77 | 1.93 | 1.79 | 1.64 and 1.79 |
| Live memory, MB | 205.4 | 204.4 | 205.4 | 211.1 | 211.1 | 211.1 | 205.4 and 211.1 |
| **Matched a block later** | | | | | | | |
| Executing | 5.22 | 5.36 | 6.51 | 5.30 | 5.16 | 6.82 | 5.36 and 5.30 |
| Finalizing | 0.25 | 0.24 | 0.33 | 0.26 | 0.24 | 0.28 | 0.25 and 0.26 |
| The checkpoint | 1.77 | 1.89 | 2.31 | 1.95 | 1.92 | 2.17 | 1.89 and 1.95 |
| Live memory, MB | 219.8 | 219.8 | 220.9 | 219.8 | 219.8 | 220.9 | 219.8 and 219.8 |

In all six runs every row had its answer, and the audit found 25 promises kept, none broken and 10 not exercised.

## What they show

A difference counts here only if the medians differ by more than the old runs do among themselves. Three do:

- **Executing beside unmatched sides takes 0.45 µs more,** or 16%. The old runs differ by 0.40 µs, so it counts narrowly. Without the backlog the 2% doesn't count, but each new run was slower than the old one before it, by 12, 2 and 7%. At 10,000 a second, 0.45 µs is under 0.005 core.
- **The two cases with two signatures keep 5.7 MB more,** or 3%. Matched trades keep no more, which points to [the record of joint signatures](joint-signatures.md). No run had that change alone.
- **The first receipt after the cut comes 135 ms later,** where the old runs differ by 84. That is weak evidence: new 1 was as quick as the old runs.

## What they don't show

- A limit. The load kept only 8 to 9 of the 32 cores busy, and there were 24 relays, not hundreds.
- What the fixes of standbys, repair, restarts, floods and censorship cost when they are at work. The only fault was the power cut.
- A cost of a few percent. The old runs' times to execute differ by 14 to 25%, and the third pair, which waited most for its host, was the slowest at it.
