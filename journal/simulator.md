# The simulator, and what it has shown

*This simulator ran consensus against stand-ins, and [has been removed](one-simulator.md). Its figures predate [closing-block](closing-block.md); see [attacks](attacks.md) for newer ones. `tidewater sim` is now `tidelab sim`.*

**The problem.** The signing rules have a proof. Liveness had nothing, and the failures that we fear need
2,000 validators or a rare order of events. `tidewater sim` drives the real core from a seed;
`--seed S` replays one run with a trace, and `--messages` adds every message.

This page is about the simulator of consensus. [engine.md](engine.md) is about the one that runs whole validators.

## What is modelled

- Round trips are 80, 120 and 160 ms between three regions and 80 ms within one. A leaf's new link costs a
  handshake. A signature check costs 2 ms, a sync up to 10 ms, and executing a block 40 to 80 ms.
- Batches, execution and catching up are stand-ins, not the real packages. A dead batcher costs 500 ms, in which 32 spares
  are probed too, as in the real pool. (The tables below were made when every relay was.)
- Validators don't compete for a core, and only sending is limited by bandwidth.
- Signatures are keyed hashes, except in one seed in 500. One seed in four encodes every message and record.
- The judge sees every honest vote and assumes that the faulty sign everything. So a fork counts once it is
  possible, even if no node has seen it.
- Only stake that the quorum can spare loses its signing record. One that then votes on a rolled-back
  record counts as faulty, as the documents say.

## Safety and resuming

`tidewater sim --seeds 100000` (at 39f83a0, about 100 minutes of one core) broke no promise. After healing, a
new transfer was final at every healed validator in 3.9 s at the median and 17 s at p99. The worst took 192 s,
with two proposers a wave and clocks minutes apart. Earlier runs failed to resume: see [bugs.md](bugs.md).
5,000 further seeds at 7bba7f2 broke none either. `make test` runs 500.

| `--without` | First caught at seed | As |
|---|---|---|
| `once` | 62 | two blocks ratified in one iteration |
| `lock` | 3 | two irrevocable blocks at one height |
| `seal` | 0 | an attested block replaced by a higher iteration |

We expected a fork without `once` too, and got none in 3,000 seeds, only deadlocks. The core signs about one
tip at a time, which happens to cover for it.

**At 9b96436** one of 100,800 further seeds failed to resume: 274945, with one uplink each and one good relay in three. Having leaves rove
faster didn't cure it, because roving was the cause: they left the good relay as readily as a bad one. Any change to the core sends a seed
another way, so we tried each cure on the old code, switched on only at the healing. Repeating validations after the request resumed in 105 s,
and adding uplinks instead of swapping them in 8.8 s. Both are in.

**At 617e2a1** seeds 0 to 100,008 are clean, and resume in 3.9 s at the median and 15.4 s at p99. The worst, 37167, took 259 s for one leaf
behind a bad relay, and takes 19 s at 2c7ebf4. Of seeds 300,000 to 379,999 there, one failed to resume: 325715.
It has a bare quorum, two proposers a wave and clocks minutes apart. Of the 30 iterations in the five minutes after healing, only 5 had both a
proposer and a quorum of seats. All 5 were the lower of their wave, whose time jumps, and a slower clock in such a committee refuses that.
The doubled emergency wait is why there were so few tries. We left it alone, because a backlog needs it. Now no time jumps after two emergency blocks
in a row: the seed is the same up to the first of the 5, which succeeds, and it resumes in 58 s. The price is one more block with an old time.

**At 249fbd8** seeds 0 to 100,008 are clean, and resume in 3.9 s at the median, 14.8 s at p99 and 107 s at worst. So are the fresh seeds 400,000 to
479,999, in 96 s at worst. The core's waits changed after that; at 986b231 we ran only seeds 0 to 14,999, which are clean, with 17.0 s at p99.
With two proposers a wave and a bare quorum, resuming remains a matter of chance at each height, whatever the clocks say.

**At 8bb5f64** seeds 0 to 100,008 are clean, and resume in 14.7 s at p99 and 107 s at worst. 168 outages on 2,000 validators gave a p99 of 5.13 s and 6.18 s at worst.

## 30% of stake drops out

`tidewater sim outages --seeds 1008` (at 617e2a1), with 2,000 validators. "Proposers" and "collectors" are
those of the next height, "relays" the smallest of them, and "uplinks" as many leaves' as can be had.

| Victims | runs | median | p99 | the worst run's p99 | worst |
|---|---|---|---|---|---|
| collectors, reset | 63 | 4.08 s | 5.13 s | 5.17 s | 5.71 s |
| collectors, silent | 63 | 4.09 s | 5.17 s | 5.69 s | 6.08 s |
| largest, reset | 63 | 4.08 s | 5.13 s | 5.17 s | 5.68 s |
| largest, silent | 63 | 4.08 s | 5.13 s | 5.30 s | 5.70 s |
| proposers, reset | 63 | 4.03 s | 5.12 s | 5.30 s | 5.68 s |
| proposers, silent | 63 | 4.04 s | 5.17 s | 5.66 s | 6.04 s |
| random, reset | 63 | 4.05 s | 5.10 s | 5.41 s | 5.79 s |
| random, silent | 63 | 4.06 s | 5.10 s | 5.45 s | 5.83 s |
| region, reset | 63 | 4.10 s | 5.16 s | 5.38 s | 5.80 s |
| region, silent | 63 | 4.10 s | 5.16 s | 5.80 s | 6.18 s |
| relays, reset | 63 | 4.08 s | 5.13 s | 5.51 s | 5.89 s |
| relays, silent | 63 | 4.10 s | 5.16 s | 5.71 s | 6.09 s |
| smallest, reset | 63 | 3.80 s | 4.80 s | 5.13 s | 5.51 s |
| smallest, silent | 63 | 3.80 s | 4.81 s | 5.21 s | 5.60 s |
| uplinks, reset | 63 | 4.09 s | 5.14 s | 5.43 s | 5.81 s |
| uplinks, silent | 63 | 4.11 s | 5.25 s | 6.33 s | 6.72 s |
| all | 1008 | 4.04 s | 5.13 s | 6.33 s | 6.72 s |

[leaves.md](leaves.md) has the figures before, and what is behind the worst.

## 30% of stake attacks

This was the first attack study (at 617e2a1), with 2,000 validators. Its attackers were the largest or at random, and it missed the
attacks that matter. [attacks.md](attacks.md) has the present one.

| Attack | runs | median | p99 | the worst run's p99 | worst |
|---|---|---|---|---|---|
| blocks the seal, largest | 6 | 4.23 s | 6.06 s | 7.18 s | 7.56 s |
| blocks the seal, random | 6 | 4.19 s | 6.37 s | 7.00 s | 7.38 s |
| censors, largest | 6 | 3.89 s | 5.07 s | 5.14 s | 5.39 s |
| censors, random | 6 | 3.86 s | 5.02 s | 5.12 s | 5.48 s |
| never proposes, largest | 6 | 3.88 s | 5.26 s | 5.37 s | 5.62 s |
| never proposes, random | 6 | 3.83 s | 5.12 s | 5.20 s | 5.53 s |
| splits the vote, largest | 6 | 4.33 s | 5.89 s | 5.92 s | 6.09 s |
| splits the vote, random | 6 | 4.37 s | 5.93 s | 6.26 s | 6.64 s |
| all | 48 | 4.07 s | 5.84 s | 7.18 s | 7.56 s |

Our first attack on the seal did nothing, because the hidden candidate simply won. It bites when only leaves
are shown it, just after they have ratified the higher iteration. With 500 validators its worst wait was 8.8 s,
and in 192 runs with 400 it was 10.8 s.

## A third of stake (at aa0943d)

- **Less one unit** (`sim brink --seeds 10`, 2,000 validators): p99 5.7 s, worst 6.8 s.
- **Exactly** (`sim stall`): nothing is attested, and it resumes in 4.0 s. With 500 validators the cores hold
  29.8 MB after a minute and after an hour more. With 2,000 they hold 181 MB after a minute and 192 MB after ten more, and still 192 MB after the hour.
  A relay keeps the last vote of each leaf that it has served, so that takes some minutes to level off. A stall
  is costly for the largest relays: the busiest receives 4.8 MB/s.

## Traffic (at 617e2a1)

`sim traffic`, with 2,000 validators and 64 batches a block, in KB/s with TLS and without TCP:

| | The median sends | receives | The busiest sends | receives |
|---|---|---|---|---|
| Healthy | 0.7 | 3.5 | 114 | 221 |
| Every height in emergency mode | 0.9 | 4.8 | 268 | 543 |
