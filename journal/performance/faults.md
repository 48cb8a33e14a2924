# The fault trials

`make faults` plays each trial once, on 100 validator processes at 3,000 transfers a second, and audits it. This is an earlier full run, at `a05faf3`, on one eight-core VM. [The last check](../last-check-faults.md) has a later one.
**66 of 67 trials passed,** and none gave a wrong answer. `dark` missed the 10 s promise. `power-cut` missed in two later, partial runs: it resumed after 5.18 and 5.17 s, against a limit of 5.
Those two trials passed at `8a2c2db`, on eight cores of a larger machine, where `power-cut` resumed after 4.47 s.
[The journal](../faults.md) has that run and the earlier ones.

**Since the numbered bugs' fixes, seven cores are too few for three of them.** At `97663f6a` we played 40 trials on seven cores of a busy machine, and left out the 30 random ones and `clocks-at-start-all`. 36 passed, and none gave a wrong answer.
`forge` failed by [a fault of its judge](../bugs/bug-239-the-trials-missed-bans.md). These had late rows, because [a reserve](../bugs/bug-105-crashed-ledger-nodes-in-an-outage.md) gives the network 24 ledger nodes where it had 11. That is [bug 77](../bugs/bug-77-collapse-on-crowded-machines.md).

| Late rows, one run each | `97663f6a` | `8486e930` | The same, with `minimum_relays=8` | `cf174e89` |
|---|---|---|---|---|
| `dark` | **96,404** | **58,140** | 0 | 0 |
| `flood-smallest` | **125,306** | **19,923** | 0 | 0 |
| `long-stall` | **17,450** | 0 | not played | 0 |

The rest of this page is of the run at `a05faf3`. Waits are over the whole run, so in a stall they include the stall. *Load* is the machine's highest one-minute load average. In `forge-40` the honest relays halt, as they should.

| Trial | p99 | Worst | Resumed after | Voting again after | Accused | Bans | Load | Verdict |
|---|---|---|---|---|---|---|---|---|
| healthy | 2.56 s | 2.71 s |  |  | 0 | 0 | 23 | passed |
| kill-largest | 2.67 s | 2.91 s |  | 3.16 s | 0 | 0 | 1 | passed |
| kill-smallest | 2.59 s | 2.75 s |  | 3.00 s | 0 | 0 | 23 | passed |
| kill-region | 2.58 s | 2.70 s |  | 2.01 s | 0 | 0 | 23 | passed |
| kill-roles | 2.62 s | 2.79 s |  | 2.03 s | 0 | 0 | 13 | passed |
| pause-largest | 2.70 s | 2.98 s |  |  | 0 | 0 | 19 | passed |
| pause-smallest | 2.54 s | 2.65 s |  |  | 0 | 0 | 19 | passed |
| pause-region | 2.62 s | 2.90 s |  |  | 0 | 0 | 28 | passed |
| pause-roles | 2.70 s | 3.05 s |  |  | 0 | 0 | 24 | passed |
| cut-region | 2.54 s | 4.00 s |  |  | 0 | 0 | 22 | passed |
| second-wave | 2.62 s | 2.77 s |  | 2.92 s | 0 | 0 | 21 | passed |
| under-third | 4.31 s | 4.69 s |  | 2.40 s | 0 | 0 | 36 | passed |
| third-killed | 18.39 s | 19.01 s | 3.16 s | 5.11 s | 0 | 0 | 31 | passed |
| third-paused | 15.58 s | 16.24 s | 0.45 s |  | 0 | 0 | 22 | passed |
| split | 17.41 s | 18.37 s | 2.16 s |  | 0 | 0 | 15 | passed |
| stampede | 2.55 s | 2.64 s |  | 2.00 s | 0 | 0 | 11 | passed |
| stampede-checkpoint | 2.53 s | 2.65 s |  | 2.03 s | 0 | 0 | 6 | passed |
| stampede-pruned | 2.52 s | 2.75 s |  | 2.45 s | 0 | 0 | 5 | passed |
| handover | 2.64 s | 2.98 s |  | 3.51 s | 0 | 0 | 19 | passed |
| dark | 52.21 s | 58.94 s | 5.34 s | 5.25 s | 0 | 0 | 21 | 16351 rows were late; audit: ten-seconds |
| mass-return | 2.55 s | 2.81 s |  | 3.34 s | 0 | 0 | 24 | passed |
| long-stall | 51.33 s | 52.42 s | 4.80 s | 4.48 s | 0 | 0 | 24 | passed |
| power-cut | 10.42 s | 11.90 s | 4.64 s | 5.07 s | 0 | 0 | 22 | passed |
| equivocate | 4.20 s | 5.21 s |  |  | 8 | 0 | 29 | passed |
| censor | 4.84 s | 6.70 s |  |  | 0 | 0 | 39 | passed |
| silent | 3.54 s | 3.88 s |  |  | 0 | 0 | 36 | passed |
| flood | 3.03 s | 3.81 s |  |  | 0 | 70 | 34 | passed |
| flood-smallest | 2.81 s | 2.99 s |  |  | 0 | 403 | 37 | passed |
| drop-votes | 2.80 s | 2.98 s |  |  | 0 | 0 | 22 | passed |
| false-roll | 2.85 s | 3.57 s |  |  | 0 | 0 | 16 | passed |
| stuff | 5.00 s | 5.56 s |  |  | 0 | 0 | 23 | passed |
| swamp | 3.15 s | 3.36 s |  |  | 0 | 96 | 26 | passed |
| forge | 2.92 s | 5.02 s |  |  | 0 | 18 | 26 | passed |
| forge-40 | ∞ | ∞ |  |  | 0 | 9 | 24 | passed |
| observed-outage | 2.59 s | 2.86 s |  |  | 0 | 0 | 19 | passed |
| clocks | 2.59 s | 3.08 s |  |  | 0 | 0 | 15 | passed |
| clocks-all | 4.14 s | 4.64 s |  |  | 0 | 0 | 40 | passed |
| random-01 | 2.57 s | 2.93 s |  | 2.40 s | 15 | 0 | 14 | passed |
| random-02 | 2.56 s | 2.96 s |  |  | 0 | 0 | 15 | passed |
| random-03 | 22.13 s | 22.83 s | 4.30 s | 4.75 s | 0 | 0 | 23 | passed |
| random-04 | 2.60 s | 2.81 s |  | 3.73 s | 0 | 0 | 16 | passed |
| random-05 | 15.88 s | 16.48 s | 4.05 s | 4.47 s | 0 | 0 | 18 | passed |
| random-06 | 3.78 s | 4.83 s |  | 2.94 s | 0 | 0 | 14 | passed |
| random-07 | 2.59 s | 2.73 s |  | 3.55 s | 0 | 0 | 34 | passed |
| random-08 | 17.04 s | 17.84 s | 4.38 s | 4.94 s | 0 | 0 | 28 | passed |
| random-09 | 3.93 s | 4.73 s |  | 2.76 s | 0 | 0 | 24 | passed |
| random-10 | 2.61 s | 3.25 s |  | 3.10 s | 0 | 0 | 10 | passed |
| random-11 | 18.10 s | 18.95 s | 0.34 s |  | 0 | 0 | 11 | passed |
| random-12 | 2.51 s | 2.67 s |  | 2.65 s | 0 | 0 | 39 | passed |
| random-13 | 2.51 s | 2.63 s |  | 2.65 s | 0 | 0 | 21 | passed |
| random-14 | 8.00 s | 8.67 s | 0.38 s | 2.49 s | 0 | 0 | 14 | passed |
| random-15 | 18.09 s | 18.75 s | 4.67 s | 4.97 s | 0 | 0 | 12 | passed |
| random-16 | 2.54 s | 3.05 s |  | 3.02 s | 0 | 0 | 23 | passed |
| random-17 | 2.58 s | 2.73 s |  | 3.50 s | 0 | 0 | 16 | passed |
| random-18 | 2.61 s | 3.17 s |  | 2.94 s | 28 | 0 | 30 | passed |
| random-19 | 19.93 s | 20.60 s | 4.74 s | 5.31 s | 0 | 0 | 22 | passed |
| random-20 | 2.54 s | 2.68 s |  | 3.00 s | 8 | 0 | 17 | passed |
| random-21 | 18.13 s | 18.83 s | 1.11 s | 2.93 s | 0 | 0 | 20 | passed |
| random-22 | 2.52 s | 2.62 s |  | 2.44 s | 0 | 0 | 49 | passed |
| random-23 | 20.36 s | 21.01 s | 3.38 s | 4.28 s | 0 | 0 | 20 | passed |
| random-24 | 19.05 s | 19.68 s | 1.50 s | 1.96 s | 0 | 0 | 23 | passed |
| random-25 | 2.56 s | 2.73 s |  | 3.04 s | 0 | 0 | 8 | passed |
| random-26 | 13.25 s | 13.88 s | 0.82 s |  | 0 | 0 | 35 | passed |
| random-27 | 18.24 s | 18.97 s | 1.30 s | 3.07 s | 0 | 0 | 22 | passed |
| random-28 | 2.52 s | 2.91 s |  | 2.78 s | 0 | 0 | 29 | passed |
| random-29 | 2.62 s | 2.93 s |  | 3.26 s | 0 | 0 | 21 | passed |
| random-30 | 19.88 s | 22.86 s | 4.64 s | 5.38 s | 0 | 0 | 20 | passed |
