# Wrong clocks, and why the promises assume right ones

Trades fall due and lapse by the time in a block. With 27% of stake down and 16% with clocks two minutes slow, [the schedule `skewed`](promises.md#after-the-work-on-backlogs) held that time back,
and such trades ended up to 27.7 s late. **We changed no rule then.** A [poll of the clocks](bugs/bug-73-wrong-clocks.md) has since mended every case but the one below, in which no quorum is left to ask. The promises [state what they assume of clocks](../docs/specification/promises.md#assumptions).

## The cause

Every quorum needed a relay with a slow clock. Three rules then work together.

1. A proposer whose clock is behind the parent's time repeats that time. So each block of a slow proposer loses an interval.
2. A proposer with a right clock then jumps to the present. The slow relays refuse that, since they accept only one interval beyond the parent. At best a candidate of emergency mode wins, which adds one interval and makes up nothing.
3. Slow relays open a height only every 2.15 s, so the chain can't make up time with quick blocks either.

In the record, 13 blocks of transfers followed height 105 at that pace. Two added an interval, and 11 repeated their parent's time. The simulator does the same, until the chain's time has fallen back to the slow clocks.
With 100 equal validators, this was the furthest that the newest final block's time lagged in two minutes, over three seeds:

| Down | Wrong clocks | Lag, s |
|---|---|---|
| 27% | none | 2.9 |
| none | 30%, two minutes slow | 4.0 |
| 15% | 15%, two minutes slow | 4.2 |
| 27% | 16%, two minutes fast | 3.0 |
| 27% | 16%, slow by 2, 3, 5 or 10 s | 4.9, 5.9, 7.9 or 13.0 |
| 27% | 16%, two minutes slow | 71, and growing |

## No protocol can do without an assumption

Take three groups: S with 16% of stake, R with 57%, and 27% that is away. Everything loses power when the chain's time is noon. S and R start again, and the clocks of S say noon.

- **In one world it is 12:02.** S has come back with slow clocks, and R is honest and right. To keep the 10 s promise, a trade due at 12:01 must settle now, and no block is final without S.
- **In the other it is noon.** S is right. R consists of 33% that is malicious and 24% that is honest, with clocks two minutes fast. The trade must not settle, and an instruction that expires at 12:01 must not be refused.

The malicious stake behaves as if its clocks were fast too. So S has the same disks, reads the same clocks and gets the same messages in both worlds, and must act alike in both. In each, 70% is connected, under a third is malicious,
and under a third has wrong clocks. One of the two promises has to give. A late trade can still settle, but an early one can't be undone, so S refuses. Taking a median of peers' clocks, or believing any third of stake, just makes the other choice.

## What we tried

The argument needs the power cut. In `skewed` the slow relays kept running, and had seen the chain at the right time. They could remember that: a *chain clock* is the time of a ratified block plus what has elapsed since, by the block that gives the latest reading.
We built that in the simulator, with 30 equal validators, and ran two seeds of ten minutes for each case.

| | 27% down and 17% two minutes slow | The same, after a power cut of 60 s | All clocks a minute fast, then set right |
|---|---|---|---|
| As it is | 124 s behind | 124 s behind | recovers |
| Relays also accept what their chain clock allows | 15 s behind | 124 s behind | recovers, with nobody attacking |
| Proposers go by it too | 6.5 s behind | 71 s behind | **still 55 s ahead at the end** |

Only the last keeps the promise in the first case, and it does so by trusting the chain over a clock that was set back. But a relay can't tell a clock that has just gone wrong from one that has just been put right.
So if the chain's time were ever ahead, honest proposers would keep it there, and every dated trade from then on would settle early. Today they hold it still until the clocks have caught up, which is the first rule above. We kept that.

We also expected that an attacker could ratchet a chain clock forward, by proposing late with the latest time allowed. With 30% of stake it got no more than 2.1 s ahead, under any of these rules. We have no proof of a bound,
since a block may always add one interval, and only the pace at which relays open heights holds that back.

## What we had wrong

**Since validators order and ledger nodes check,** every validator checks a block's time, and the paragraph below no longer holds. But that left a hole. A block may always add one interval, and only relays waited for a height to open.
With 65% of stake two minutes fast, the leaves' seats completed the committees, blocks came about once a second, and the chain's time ran over 4 s ahead in 16 seeds of 30. Waiting for the validator's own opening still failed in 11 of 60,
since one whose vote wasn't needed at a height opens the next at once. So a validator now counts an interval from when the last block of transfers was ratified, and none of 60 seeds fails.

We had said that a wrong clock costs only time. But leaves don't check a block's time, and they hold up to a quarter of the stake. So it is relays with a third of *all* stake that must refuse a time that is ahead.
Relays with 45% of stake and fast clocks move it by themselves, and an attacker with just under a third needs only another 9% of such relays. `internal/lab/sim/clocks_test.go` tests both sides of that line, and the recovery.
