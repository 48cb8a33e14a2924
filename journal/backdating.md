# A lower bound on a block's time

On four validators, two were killed 8 s before a record date ended. A transfer that was sent 20 s after its end got a block time from before it, so the buyer had the coupon.
**Every validator now refuses a new block of a day that has ended, and a record time must be a day's end.**

## The cause

There were two. A block's time had no lower bound but its parent's, so a faulty proposer could backdate at will. And honest proposers did it too: to get past [relays with slow clocks](clocks.md), they kept
the parent's time just after an emergency block and in half of emergency mode, and that is how nearly every stall ends. In 13 of 15 stalls of 30 s in the test's cluster, the transfer was dated 29 s before it was sent.

## The options

Only the last was built. The others were weighed by argument.

| | For | Against |
|---|---|---|
| Only honest proposers change | No new rule | A faulty proposer still picks the holder of record. |
| The ledger goes by an instruction's stamp, or a batch's time | Deterministic | The desk chooses the one, and a faulty proposer that is its own batcher chooses the other. |
| The median of the voters' clocks, as in CometBFT's older rule | Needs no tolerance | Votes that differ can't be added up into one signature. |
| Refuse any block that is older than the tolerance when it arrives | Covers expiry too | A block that is slow to arrive looks the same. Where that takes over 2 s, as on starved machines, every block would be empty. And one wrong clock in a bare quorum would stop transfers for good. |
| The same, but only if a record time lies between, which the header names | Any record time will do | The header can't name the record time of a coupon that is in the same block, so that needs a second rule. |
| **The same, but only if a day's end lies between** | Needs only the header, the calendar and a clock. A slow network loses one block a day. | Record times within a day must be refused. The commands' `--record-date` never made one. |

A validator goes by when it first saw the block, and not by when it votes. The header fixes the contents, so they are at least that old, and a block that was ready before a stall can still win after it.
A block without a proposer has no contents and is never refused, so a height can always end. An honest proposer never dates a block before the start of its own day, so a healthy chain loses nothing at midnight.

## What it costs

- If the quorum needs a wrong clock at a day's end, transfers wait for as long as that clock shows another day than the rest. The validator can't tell that from a backdated block, by [the same argument](clocks.md#no-protocol-can-do-without-an-assumption) as for a time that is ahead.
  On 12 real validators, 66% of stake was three minutes slow for 20 s, and the rest as fast. With real days the worst wait was 2.6 s. With days of 7 s, nothing was confirmed until the clocks were set right.
- Within a day, a faulty proposer can still date its block back as far as its parent, and so get an instruction in after its expiry.
- If the quorum needs a slow clock, the height after a stall ends empty, since all its candidates jump. Over 1,500 seeds of the simulator, which has clocks up to five minutes wrong, resuming took
  2.8 s at the median as before, 12.5 s at p99 against 11.6 s, and 80 s at worst against 37 s. That worst seed has such clocks, and a committee of one seat.

## The day's statement

The ISO gateway drew a day's statement from the first checkpoint after midnight, so it listed what settled in between. A checkpoint at each day's last block would prove the very balances. But nobody knows
which block is the last until the next has come, and relays serve only their newest checkpoint, so a gateway that was down at midnight would still have to work back. So it always does: it takes
the postings since midnight off the proven positions, and keeps the receipt of each. That none of those is missing has no proof, as with any list of movements. It would show as an opening balance that is not the last closing one.

## What it gave

On four real validators the seller had half its coupon before, and now has all of it. In three runs of 12 validators with stalls and power cuts, and days of 7 s, the audit's new check `backdating`
held for 18,923 rows, and no block was dated over 1.8 s before a row of it was sent.

## What we had wrong

At first, honest proposers gave way to slow clocks only in emergency mode, and only after a candidate of the same height had failed. That broke both tests of slow clocks in a bare quorum, and seed 40 of the simulator never resumed.
So they give way as before, except in a height that has lasted too long for a quorum to have been there, and in the next.
