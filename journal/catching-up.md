# A relay's return

*Partly superseded by [ref-window](ref-window.md): a return no longer grows with the absence or the chain's age. And by [starved-return](starved-return.md): checkpoints are more frequent, and jumps more common.*

**The problem.** A relay may not vote until its ledger is at the tip, and it counts as connected 10 s after it starts, or 30 s if it lost its disk.
Four-fifths of the relays may come back at once, after two minutes, to a chain that waits for them. The first design took about a minute
([stampede](stampede.md)). It also ran on goroutines and the wall clock, so the simulator could not run it.

## Where the time went

A profile of a restart, and a count of what two minutes at 3,000 transfers a second hold, showed that execution was the smaller part.

| For two minutes' absence, with three million positions | Cost | What we did |
|---|---|---|
| Waiting for servers, which gave 1 to 2 MiB/s each and paused while a height was decided | tens of seconds | One budget of 16 MiB/s, and no pauses |
| A sync for each of 120 heights | 120 syncs, which we have seen average 45 ms | One sync for up to 32 blocks |
| Hashing and writing each checkpoint that the replay passes | 0.25 s each, and ten times that with 30 million positions | A final block comes with the root that a quorum vouched for. Only the last checkpoint is saved, once the relay is level |
| A survey of the peers before the first fetch, and another to see whether it was done | two round trips or more, and then a second gap | Consensus gives the goal and keeps raising it. Peers say what they hold when they connect, and in every answer |
| Replaying its own disk from the newest checkpoint | up to 1.6 s | `checkpoint_interval` stays at 64 heights, which is now one minute and not two: 0.9 s |
| Executing 360,000 transfers | about 1.1 s | Nothing |
| Verifying 120 proofs | about 0.3 s | Nothing. The last proof would do for safety, but each is later shown in receipts |

The price of the vouched root is that a relay which replays does not check the roots that it passes. It still checks every block's outcomes and
every quantity written, and the root of any checkpoint that it saves.

An archive returns like any other relay, and fetches the blocks that it skipped and desks' signatures afterwards. Fetching signed blocks from height 1
first would have tripled the bytes before its first vote, and kept it from voting at all while nobody had them.

## How it grows

`go test ./internal/ledgernode/catchup -run - -bench 'Return|Absence' -benchtime 1x -cpu 1` does the real work on real files, and charges its processor
time to one simulated core for each relay, 80 to 160 ms apart. The chain is seven minutes old and waits for them. Four relays have stayed, and sixteen
return in the crowd: eight with their disks, four with old ones and four with none. The figures are seconds from opening the data to being level, for the
slowest of each kind, in one run. They leave out starting the process and the last steps to a vote, and certificates have 20 signers instead of 2,000.

| Positions | With its disk: alone | in the crowd | on half a core | Empty disk: alone | in the crowd | on half a core |
|---|---|---|---|---|---|---|
| 3 million | 3.4 | 5.7 | 7.9 | 3.8 | 9.5 | 12.1 |
| 10 million | 4.3 | 5.7 | 9.7 | 5.6 | 13.0 | 16.0 |
| 30 million | 6.1 | 9.4 | **13.6** | 11.7 | 26.6 | **32.7** |

An old disk was never much slower than an empty one. Each further million positions costs about 0.1 s with a disk and 0.3 s without, alone. At 30 million the
targets hold only with a whole core, and with little to spare.

**A longer absence still costs more.** With its disk and alone, a relay took 6.1 s after ten minutes and 19.4 s after an hour, so the 10 s last for about 25 minutes.
A jump saves executing what was missed, but not fetching it: each transfer leaves a ref of 40 bytes, against 57 for the instruction. An empty disk needs every ref since
the chain began, and at this rate misses its 30 s once the chain is about an hour and a half old. Only a bound on the ref log can cure that ([cost](cost.md)).

## On real processes

The `mass-return` scenario, with 20 relays of which 16 return, a million accounts and 3,000 transfers a second, all of them archives. One run each, on one machine.

| | The last was back after | Desks' worst wait, during the absence and then during the return |
|---|---|---|
| Before, at `c1b0bfa`; 32 cores with a load of about 30 | 9.7 s, to vote | 4.62 s, 4.54 s |
| 32 cores, otherwise nearly idle | 4.5 s, to be level | 2.53 s, 2.65 s |
| 32 cores with a load of 94 to 137 | **10.2 s** with its disk and 8.6 s without, to vote | 2.65 s, 4.86 s |
| Everything on 8 cores that others were using too | **about 12 s**, to be level | 3.21 s, 3.88 s |

The machine's load differed too much for the first row to be compared with the others, and so small a network never showed the old design at its worst.
The last two rows show that a return is bound by the processor: with well under a core each, relays miss the 10 s, and slow those that share their cores.

In `dark`, with 30 validators, the relays voted 3.7 s after the power came back, and no row was late.

## What we had wrong

- **The first crowd was slow for want of servers:** 7.1 s with a disk and 12.1 s without, and only 14% of the bytes came from the crowd itself. Those who were level
  could not serve a checkpoint that they had replayed past. But two-thirds of its bytes are refs, which they do have. Serving those from anyone, and charging a jump's
  bytes four times over so that those who are nearly done go first, gave 5.2 and 8.2 s, and 49%. (Those runs were timed by the clock and the real disk.)
- **The starved run above reported first votes after 4.9 s.** Relays were sealing blocks as leaves do, before their ledgers had caught up.
- **We expected silent relays to be ruinous,** since a third of the stake can be nine-tenths of the relays. With 89 of 99 silent, twenty returns took 2.7 to 7.5 s. Learning to distrust
  untried peers made that 2.0 to 6.4 s, which was not worth another mechanism.
- **The choice between blocks and a checkpoint first rested on what peers say they hold.** A peer that claimed pruned blocks and never sent them would have kept a relay
  from the checkpoint for ever. Six seconds without progress now count as "gone".

## Returning at 17,000 transfers a second

On 2,000 real validators with 198 relays, the ledger nodes that had been away for 25 s of the peak day took 17 s to return at the median, and the last took 56 s. They were needed after 15 s.

**The replay stood idle for the first 10 s.** Each had fetched about 48 MB, and replayed next to nothing. A block took four or five answers, one after another, and sixteen blocks shared the link, so they all ended together.
Now the size of the batches that are here says how many answers the rest will take, and those are asked for at once, the lowest block first. In the package's simulated cluster, with 14 blocks of 70,000 instructions at 6.7 MB a second:

| | First block replayed | All |
|---|---|---|
| One request for each block | 9.6 s | 15.4 s |
| **In parts** | 2.8 s | 11.0 s |

The link alone takes 9.7 s there. On the real machines the next limit is the processor: about 9 s of a core for each return, of which a ledger node got 0.6.

**Then each fetched 13 to 20 MB more in 4 s.** We take that for the repair of signatures, since the bench made every relay an archive. Repairs are paid for when they end, so four large blocks came at full speed. A crowded machine now repairs one at a time. We have not measured that by itself.

**What we tried and left out.** Simulated on 2,000 validators and 256 relays at 5,000 transfers a second, with 30% restarting after a power loss. Each is the p99 of one run.

| | Slowness 1.5 | Slowness 1.8 |
|---|---|---|
| As it is | 3.54 s | 5.32 s, and 7.55 s on a later build |
| Ledger nodes always return in turns, and leave a third of the cores idle | 3.47 s | 5.72 s |
| And a relay insists on its nonces one block later | 3.55 s | 6.29 s |
| And handshakes cost nothing | 3.79 s | |

None stands out from the noise, and the turns bring ledger nodes back 1 to 3.5 s later, which the peak day can't afford. At 1.8 the computers are 71% busy once all are back, and the return's starts, handshakes and replays fill them for five seconds.
