# What version 4 costs the main job

**The question.** Release 0.3 changes how trades are netted, when a read is fresh, and how a network restarts. None of that was meant to change a wait. Does the main job still run as on `76608ced`?

**The answer.** The peak day does, and we found no difference beyond noise. The full night has not been compared here: a quarter of it, on seven validators, had every ending right.

## The peak day

    go build -o bin/ ./cmd/...
    bin/tidelab workload --out load --validators 100 --scenario peak-day --seed 902317
    GODEBUG=cpu.avx512f=off bin/tidelab bench --workload load --out results

`76608ced` made the workload once, from a new seed: 1,861,159 rows. The two commits then played it in turn, with no warm-up, on a virtual machine that ran nothing else. It had 32 cores of an AMD EPYC (family 25, model 1, which is Zen 3). Every run exited with 0, and had no late row, no violation and no unknown answer.

| Run | Commit | p99 | Worst | p99 around the worst fault | Cores for each validator | The desks' worst lag |
|---|---|---|---|---|---|---|
| 1 | `76608ced` | 3.59 s | 4.31 s | 3.85 s, at 12 s | 0.140 | 0.36 s |
| 2 | `2878a37d` | 3.73 s | 4.48 s | 3.94 s, at 72 s | 0.134 | 0.73 s |
| 3 | `76608ced` | 3.78 s | 4.95 s | 4.05 s, at 87 s | 0.134 | 0.38 s |
| 4 | `2878a37d` | 3.44 s | 4.06 s | 3.54 s, at 72 s | 0.131 | 0.67 s |
| 5 | `76608ced` | 3.36 s | 4.04 s | 3.43 s, at 72 s | 0.131 | 0.34 s |
| 6 | `2878a37d` | 3.34 s | 3.97 s | 3.54 s, at 37 s | 0.126 | 0.40 s |

The waits are of ordinary rows. Each of the new commit's median waits lies within the old one's range. Its processor time is 3% lower, but that of both fell from run to run, and the new one always ran second, so we claim no gain. The desks' worst lag (`max_send_lag_ms`) was higher in all three of its runs, and we have not looked for a cause.

## A quarter of the night

    bin/tidelab workload --out load --validators 7 --stake equal --scenario night --scale 0.25 --seed 771903

This has 125,000 dated trades, due at 90 s. It ran without AVX-512 on four cores of an Intel Xeon (family 6, model 207), in a machine that was busy with other work. **These runs check endings, and don't compare waits.** We made the mistake of running two other networks on the same cores during the first three.

| Run | Commit | Other networks | Exit | Late | Violations | Unknown | p99 | Worst | p99 around the drop | Last dated trade |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `22e5e842` | throughout | 1 | 153,111 | 0 | 702 | 44.3 s | no answer | 46.3 s | 449 had no answer |
| 2 | `76608ced` | from about 60 s | 1 | 29,059 | 0 | 0 | 20.6 s | 24.7 s | 23.1 s | at 116.9 s |
| 3 | `22e5e842` | throughout | We stopped it at about 90 s, after waits of 45 s. | | | | | | | |
| 4 | `22e5e842` | none | 0 | 0 | 0 | 0 | 5.5 s | 8.9 s | 6.7 s | at 97.8 s |
| 5 | `76608ced` | none | 0 | 0 | 0 | 0 | 3.9 s | 7.4 s | 4.9 s | at 96.6 s |

In the four that ended, the audit found all 125,000 expected endings kept. The desks were up to 15 s behind in the first run, 9 s in the second, and 2 s at most in the last two. The machine had a load of about 85 during the fourth, and 10 during the fifth. The new commit waited longer in each pair, and each time had the busier cores, so whether it is slower in a night is open. So is the full night on 64 validators, which is the run to make next.

## Earlier bugs

We also played 81 model-written reproductions of earlier bugs in the commands, the gateway and the operator's tools on `2878a37d`. A wrapper added the flags that release 0.3 newly requires, and two had been adapted to it. None showed its bug, and 78 passed as they were.

| The other three | |
|---|---|
| Bug 496 | It expected status 0 from `verify` for a retired table's receipts, which is now 4. It passes on `22e5e842` when it expects that. |
| Bug 467 | It lasts longer than the 200 s that we gave each. It passes on `22e5e842` with more time. |
| Bug 432 | It also ran out of time. On crowded cores, neither `76608ced` nor `22e5e842` left its blocks to the bucket within the 60 s that the set-up allows. It passes on `22e5e842` with the cores to itself. |
