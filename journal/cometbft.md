# Making CometBFT a fair rival

A comparison is worth nothing if the rival is left on its defaults, so `peers/cometbft` was tuned first.
These are single short runs while building it: 16 validators, 3,000 transfers/s, 2 s blocks, on a 32-core
machine that was busy with other work. "Killed" is 29.9% of stake, gone for 30 s of a 60 s run.
Waits run to the proof of the outcome.

| Setting | Healthy p99 | Killed p99 / worst | Cores each |
|---|---|---|---|
| No delay between regions, all 32 threads each | 4.14 s | 4.98 / 5.17 s | 0.24 to 0.28 |
| No delay, 4 threads each | | 4.93 / 5.12 s | 0.22 |
| Round trips of 80 to 160 ms, 700 ms for a proposal | 4.34 s | 5.40 / 5.70 s | 0.22 |
| The same with 1 s for a proposal | | 5.67 / 10.11 s | 0.22 |
| 700 ms, and the desk resubmits every second (kept) | 4.34 s | 5.36 / 5.62 s | 0.22 to 0.23 |

- The worst wait of 10.11 s was most likely our desk's fault: it waited 6 s before resubmitting, so a bundle
  that died with both of its validators came back late. It now resends the same bytes every second.
- 700 ms failed no round in the healthy runs. Shorter was not tried.
- In a profile of one validator, checking desks' signatures took 55% of the samples. Every CometBFT
  validator must check every one, so tuning can't remove that.
- With 64 validators and 30% killed for good (25 s run), p99 was 7.41 s to proof and 5.35 s to commit, at
  0.22 core each. Each absent proposer costs a round every time its turn comes.

## Again, with the closing block

At `50cec4c` CometBFT's commit came up to 1.6 s before our receipt with 64 healthy validators. At `e262417` the receipt is first at p99 in all
[six pairs of runs](../docs/performance/one-machine.md#against-cometbft): 2.4 to 2.6 s, healthy or with 30% killed, against 2.7 to 5.7 s healthy and 5.1 to 10.2 s with 30% killed.

We kept CometBFT's settings, and they served it worse this time. With 64 validators it failed 11, 3 and 7 rounds, and its healthy p99 to commit was 5.14, 2.72 and 3.87 s,
where it had been 2.80 to 3.65 s. We did not find out why, or try a longer timeout. So the comparison to quote is with its best run, which we lead by 0.2 s when healthy and
2.6 s across the drop. To save time, one load served for both cases, which leaves only 14 s of healthy rows.
