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
