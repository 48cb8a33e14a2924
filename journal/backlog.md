# Clearing a backlog

*Only the first two sections are current. The rest was superseded by them, by [batchers](batchers.md), by [roles](roles.md) and by [busy-relays](busy-relays.md).*

## In small blocks, one straight after another

A backlog used to become one block of up to 32 MiB. That outlasted the next height's timers, which ended in an empty block, and nobody had a receipt until all of it had been
checked and executed. Blocks now hold 6 MiB, or about 42,000 transfers, and a full one has the next open at once.

| Limit | |
|---|---|
| 32 MiB, as before | 220,000 transfers: 5 s of one core to check. The rest of this page is about what that cost |
| 6 MiB (kept) | About a second to check. An interval's worth at 15,000 a second fits, so such a load never waits for a second block |
| 4 MiB (not run) | A burst of 12,000 a second only just fits, and 15,000 does not |
| A limit that follows how late blocks are (not built) | Every relay must agree on it, or a candidate is valid for some and not others |

Only about three blocks' worth waits in batches. The rest waits at the relay that took it, or at the desk, where it costs the other relays nothing.
On one shared machine, with eight relays, one run each:

| | Waiting | First receipt, after the restart | Backlog cleared |
|---|---|---|---|
| 40% of stake killed for 60 s; 16 validators on 8 cores | 180,000 | 3.2 s | 9.7 s |
| `dark`: every validator loses power for 45 s, and 72% of stake returns; 32 validators | 135,000 | 3.3 s | no row late; the longest wait ended about 6 s after the restart |

A burst of 12,000 a second for 15 s had a worst wait of 2.6 s. None of this has been run on 2,000 validators.

## Checking the backlog while the relays wait to vote

`dark` with 100 validators on one machine of eight cores left 16,351 rows late. We guessed that desks' second copies were being checked
again. They weren't. In a run that missed too, a relay checked 200,000 instructions for about as many rows, and only 7% of what the blocks held was a repeat.
The cores were simply full. Of 128 core-seconds in the 21 s after the restart, relays spent 39 on desks' signatures and 49 on everything else, of which
execution, at 8, was the largest part. Leaves spent 35, mostly on votes, and the desks 5.

But for the first 3 s the cores were nearly idle. A restarted validator waits 2.6 s before it relies on its signing record, and until then a relay turned desks away.
Now `Settle` works as soon as the relay has every final block that its peers know of. All that it says of the ledger has a proof, so an old disk can't make it false.
A rejection has no proof, so the relay ends the stream instead. Every other call still waits.

| One run each, on eight cores of a shared machine | Turned away | Taken (kept) |
|---|---|---|
| The last row that was owed by 85 s came at | 80.6 s | 76.6 s |
| The first block of transfers held about | 6,000 | 45,000 |
| Confirmation resumed, after the restart at 65 s | 5.3 s | 5.1 s |

The first block is now full, which can delay the first receipt: a draft of this change resumed after 6.3 s. We left two things alone. [Our own batch equation](desk-signatures.md) would save a quarter
of the signatures' cost at most. And in that run which missed, 17,000 rows that were not yet owed overtook 5,000 that were, since blocks are shared out by member and not by age.

## Before leaves gave up the ledger

The rest of this page is from when leaves executed blocks too.

After a stall, every waiting transfer is owed its receipt within 10 s. Three trials of [`make faults`](performance/faults.md)
missed that, and so did a power cut on 2,000 validators. We read each block's size and times from the bench's records, and ran `perf`
over the whole machine while it recovered.

## Where the time went

`long-stall` leaves 135,000 transfers, and 100 validators on eight cores. Every relay must check them, at about 30 µs each, and every
validator execute them, at about 4. The machine was full for 30 s, and the eight relays, which everyone waits for, had under a third of it.

| What we found | What we did |
|---|---|
| Every busy node came under suspicion, so the client moved the backlog to fresh leaves, which checked it again and lagged in turn. | A backlog stays with the relays, unless one stops for 1.5 s or refuses, or a parcel's copies keep lapsing. Parcels fill up while they wait. Four relays at a time replace the leaves that stood in. |
| A relay that was still sending a large block's receipts counted as behind, so they were all asked for again. No new batch was cut for five seconds. | New receipts count as work. |
| Each of those retries opened the old block afresh: 2.4 of the relays' 33 core-seconds. | The last one stays open. |
| Relays checked small batches one by one, in order of arrival, even those of a block that had been ratified without them. | They check up to 2,048 instructions at once, a block's first, and a ratified block's not at all. |
| 92 leaves executed the backlog at the same moment as the relays. | A leaf executes a large block at a low priority. This helps only where validators share a machine, and those leaves finish some seconds later. |

Worst waits, as the audit's `ten-seconds` counts them. Each figure is one run, on eight pinned cores of a machine that others were using,
which took up to a fifth of those cores too. So neighbouring rows may differ only by luck, and the steps can't be told apart exactly.
Packed positions and bare batches arrived meanwhile, and have their part in it.

| | long-stall | random-23 | random-27 |
|---|---|---|---|
| Before, at `6eb0ef0` | 32.1 s | 27.1 s | 21.2 s |
| The backlog stays with the relays, and the old block stays open | 22.7 s | | |
| Packed positions, bare batches, lots, no check once ratified | 16.5 s | | |
| Receipts count as work, and leaves give way | 11.3 and 16.1 s | 9.9 s | 7.7 s |
| A block's batches are checked first, at `e84d5ed` | 9.4 s | 8.6 s | |
| The same changes, on a later commit | 12.0 s | | 6.9 s |
| That, on six cores | 19.3 s | | 9.6 s |

**`long-stall` is not cured:** with all these changes it passed once and missed once, and it misses on six cores. What is left is mostly
the relays' signature checks. `power-cut` (5.7 s), `split` (4.9 s), `censor`, `stampede` and `kill-largest` passed at `e84d5ed`.

## What we tried and dropped

**Taking submissions throughout a stall**, instead of for its first 30 s, so that they are checked while the machine is idle. The worst
wait was 26.1 s: the backlog became one block of 136,000, which the returning relays had to check before anything moved. It also lets
memory grow for minutes.

## The validators that never came back

After the power cut, 39 validators on five machines were not seen voting again. The progress line called them down, and we guessed at
crashes, ports or a slow start. None had crashed, and they had started within about 12 s. Their samples showed the rest. These were among
the slowest machines, and each leaf there got 0.04 core and often took over 3 s to answer for its metrics. Yet many received half as
many bytes again as a healthy leaf, or more, and stored a fraction of them. They sent tens of kilobytes of requests a second.

A validator that reads slowly takes its own delay for its peers', and asked two or three more for everything missing, every second.
In the test's model, a leaf fetches 404 batches and reads its sockets twice a second:

| Reading them once takes | Before | Waiting longer once copies arrive | Credit for answers |
|---|---|---|---|
| 2 s | 5.0 s, 14 copies | 5.5 s, 11 copies | 2.5 s, 1 copy |
| 10 s | 40.5 s, 33 copies | 53.0 s, 28 copies | 10.5 s, 1 copy |

Copies are too late a sign, since a request can't be taken back. Now each answer earns its sender 40 ms, up to a second, in which nobody
else is asked. That first let a faulty peer earn credit for ever with batches that didn't matter ([bugs.md](bugs.md)), so after 3 s another
is asked regardless, which makes the second row 14.0 s and 1.8 copies. Catching up also no longer
fetches what the feed has delivered. The model shows that this can happen, not that nothing else did; so the bench now records why a
validator doesn't vote yet, and how long it waits for a core.

We left the start alone. With 2,000 validators and a million accounts it takes 0.4 s of one core, half of it for the positions, and then
about 4 µs for each transfer since the last checkpoint.

## The empty block after a large one

The power cut was repeated at `5b30bbd`. Every validator voted again, and the worst wait was 10.04 s instead of 13.8: one row too many. The backlog had become
a block of 58,673, which took those machines about 4 s to execute, and the next height's timers ran meanwhile. So it ended in an empty emergency block, which needs
its parent's results like any other and came no sooner than a full one would have. The emergency wait now also runs from when the parent has been executed
(`TestABlockThatIsSlowToExecuteIsNotFollowedByAnEmptyOne`).
At first it ran in full however slight the delay, which took the simulator's p99 to resume from 15.0 to 16.9 s over 10,000 seeds. Now it runs for no longer than the
execution was late: 14.6 s.

## The slowest leaves

An independent schedule on 2,000 validators (`6ab2a75`) ended a 9 s stall with exactly 70% of stake connected, and the backlog waited up to 14.6 s after it.
Heights took 3 to 6 s for 11,000 to 29,000 transfers, though the mean machine was half idle. A quorum then needs nineteen-twentieths of the stake that is
there, and a validator ratified only after it had executed the parent. So each height waited for leaves on the slowest machines: one in a hundred took 10 s over the largest block.
Having leaves give way to relays, above, had made just this case worse.

Now a leaf that is still executing votes without comparing the results, as it does without checking signatures, and by the same proof. It still executes every block,
and stops if it disagrees. In the simulator, with leaves that take 5 s a block and 30% away, eight intervals made 3 blocks final before
(its test asked for 6). The price is that a leaf which lags is no longer a second check on the relays' results before the vote, only after it.

At first (`a6d4724`) nothing limited how far ahead a leaf voted. Over 8 heights behind, it stopped voting until it had executed them all. The simulator hid that,
since its catching up takes 2 s however slow execution is. Now a leaf waits for its execution at that distance (`8bb5f64`), so the chain goes on a block at a time.
These are the worst waits on nine real nodes with 30% away, two transfers a second, and a sleep put into every leaf's execution; one run each:

| Slow blocks | Leaves always wait | Never wait | Wait at 8 heights |
|---|---|---|---|
| 2 of 10 s | 20.9 s | 4.7 s | 6.8 s |
| 4 of 6 s | 18.0 s | 4.7 s | 6.6 s |
| 30 of 3 s | 9.4 s | 23.4 s | 8.8 s |
| 10 of 4 s | 12.4 s | 14.9 s | 10.6 s |
| 6 of 6 s | 18.2 s | 16.8 s | 14.8 s |
| 3 of 12 s | 37.2 s | 20.9 s | 20.8 s |

So leaves can owe about 16 s of execution at no cost to desks. Beyond that a quorum that needs them goes at their pace, and can miss the 10 s.

Played again on 2,000 validators at `8bb5f64`, that schedule's backlog waited 10.7 s instead of 14.6, and 11.7 s just after the partition healed. **That is still a miss.**
The height after a block of 41,000 took 4 s on those machines, and the one before it ended empty. The power cut passed, at 9.66 s.

## Copies that arrive for nothing

Under the schedules `sleepers` and `blackouts`, relays on 2,000 validators received up to 1,800 MB/s of batches in all, where the blocks held 85 to 340. One slow relay's metrics showed 43 MB of duplicates in 71.
Every answer was late, so each of emergency mode's candidates and each inventory asked for its own copy.

A relay now asks for any one batch less often while duplicates keep arriving (`mempool/requests.go`). We first thought of timing the answers, as TCP does. But faulty relays can answer slowly on purpose, and
the delay is often at one busy sender and not at the receiver. Duplicates measure the waste itself. A faulty relay can send those too, so the wait is at most 1 s. That is a price: it can slow
each retry from 0.2 to 1 s, which we have not measured under attack.

| `sleepers`, one run each | Batches received at the peak | Late rows |
|---|---|---|
| Before | 1,778 MB/s | 382,478 |
| After | 904 MB/s | 453,738 |

**It did not mend the promise, and that run went worse.** Between the two, open trades also began to count for more of a block, so they don't isolate this change. We kept it because the waste is real.
What remains is capacity. With half a core, a relay finished a pair of heights of 19,000 mixed rows in 4 to 5 s, which is little more than arrives. Its profile was 31% execution, 17% desks' signatures
and 29% the voting loop, with no single hot spot. Every relay that we profiled had also undone a block that it had executed, and we don't know how much that wastes. That is where to look next.
