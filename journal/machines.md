# Giving the simulator machines

**The problem.** The simulators said that all was well where 122 two-core VMs broke the promise of 10 s. They charged nothing for a packet, and no two validators shared a core.
Sending every vote to 32 hubs was the best design in the simulator, and the worst on real machines. [docs/simulator.md](../docs/simulator.md) describes what we built, and has its predictions beside the real figures.

## The options

| | For | Against |
|---|---|---|
| Use only real machines | They are the judge anyway | 125 VMs for each question, whose speed changes from day to day, and no run can be replayed |
| Time the real code, and charge what it took | No table to keep true | A seed would no longer give the same run, and 2,000 validators' real signatures would take hours |
| **Charge from one table** (chosen) | A run takes ten minutes of one core, can be replayed, and can ask what a cost is worth by making it free | The table must follow the code, and whatever is not in it is free |

## How the old version was simulated

We knew how `62eb38a` and three crude patches to it had done on real machines, so that was the test. No commit has both that version unchanged and the finished simulator. We put these on top of `62eb38a`:

- `7fb6cf5`, `433c8f9`, `8ae13c6`, `012bda6`, `ed9e417` and `891ed34`, as far as they concern computers, costs and playing a workload;
- the patches, behind switches. They were never fit to keep, and are not in this repository;
- today's table, but with that version's own costs for desks' signatures (25 µs, with 9.5 for each and 12.5 for each key) and for starting (50 µs a row).

The nearest commit that anyone can build is `b7559b5`. Its votes and batches still travel as at `62eb38a`, and its simulated desks sign singly, but it has other repairs. Run it with
`--slowness 1.5 --cost Tunnel=75us --cost TunnelKilobyte=3us`. With three outages it had rows that waited 12.7 s by the time we stopped it, at 60 s. With 443 relays half of the rows had no answer after 20 s.

## What was fitted

Two things were chosen by looking at the result: the tunnel's cost, which no benchmark of ours can measure, and the slowness of a bad day. Each line is `62eb38a` with three outages and seed 1. The tunnel's cost for a kilobyte went up and down with that for a packet.

| Slowness | Tunnel, µs | Worst wait | Free signatures | Order first | Hubs | A healthy relay, cores |
|---|---|---|---|---|---|---|
| Real | | 13.4 to 23.8 s | 7.7 s | 8.2 s | 26.6 s | 0.223 on a good day |
| **1.5** | **75** (kept) | 18.6 s | 6.2 s | 4.3 s | 27.1 s | 0.319 |
| 1.3 | 75 | No row late by 80 s, when we stopped it | | | | |
| 1.3 | 100 | 9.8 s | 4.3 s | 7.0 s | 23.0 s | 0.264 |
| 1.3 | 150 | Collapses at the first outage | | | Collapses before it | |

A slowness of 1.5 makes the processes too dear, so we guessed that the missing time was all in the tunnels. One real machine's tunnel took 0.16 core, about twice what the table gives for a machine with two average relays.
But doubling the cost made a collapse that real machines didn't have. Perhaps a busy tunnel handles many packets for each time that it wakes, so that its average cost overstates the cost of one more. We have not checked that.

With 100 µs, CPU is within 20% of a good day's and the designs still come in the right order, but no row is late. We kept the setting that shows the failure, and stopped there: with enough tries, some pair of numbers would fit one seed, and mean nothing.

## What else we had wrong

- When the ledger moved to its own process, the charge for each final height went with it. Simulated leaves then looked a quarter cheaper, and we noticed only because an activity had vanished from the report. A test now looks for it.
- We wanted small seeds to stay as quick as they were. They have not quite. On one core, 150 seeds took 20.5 s at `62eb38a` (`tidelab sim whole --changes=false`) and 22.8 s at `04b8957` (`tidelab sim --liars=false`).
  With changes of the table they took 42.6 and 62.0 s. A seed now has two processes for each relay, and schedules their threads. A profile of seeds without changes showed nothing that stands out.

## Ranking designs

The real figures are from 2,000 validators on 122 two-core VMs, at 3,000 transfers a second. Each is one run. *Three outages* is 110 s in which three different groups with 30% of stake drop out in turn, each 15 s after the last has come back.
All the simulated figures use the table of costs of that time. The exceptions are the costs of starting and of desks' signatures, whose code has changed since the commit `62eb38a`.

**It ranks designs as real machines did.** The first row is `62eb38a` at a slowness of 1.5, with three outages. Each other row is that version with one change:

| p99 and worst wait | Simulated | Real, on a bad day |
|---|---|---|
| As it was | 17.1 and 18.6 s; with another seed 11.5 and 13.4 s. Both had late rows | 12.1 and 13.4 s; 14.8 and 19.5 s; on another day 22.2 and 23.8 s |
| Desks' signatures cost nothing | 4.8 and 6.2 s | 6.8 and 7.7 s |
| Relays vote without waiting for their ledgers | 3.7 and 4.3 s | 7.4 and 8.2 s |
| Every vote goes to 32 relays that add votes up | 20.6 and 27.1 s | 22.8 and 26.6 s |

With a stake table that has 443 relays, that version collapsed on real machines before any fault. It does in the simulator too: after 20 s, 13,000 of 61,000 rows have an answer.

**It gets CPU about right, once it is told the day's speed.** The table gives the cores that one validator used: simulated at a slowness of 1, and real on a good day. The healthy runs were simulated for their first 32 s. *Two processes* is the later design, in which a relay's ledger node is a process of its own.

| | A relay: simulated | Real | A leaf: simulated | Real |
|---|---|---|---|---|
| `62eb38a`, healthy | 0.187 | 0.223 | 0.014 | 0.015 |
| Two processes, healthy | 0.132 | 0.155 | 0.014 | 0.012 |
| Two processes, three outages | 0.155 | 0.188 | | |

The last two rows are `57e7f02` on the real machines, and `5bb0e0a` in the simulator. When healthy, the simulated p99 and worst wait were 2.9 and 3.1 s, against a real 3.3 and 3.6 s. With three outages they were 3.1 and 3.4 s, against a real 3.9 and 4.6 s.
So at a slowness of 1 the waits are too short. At 1.5, `57e7f02` gave 3.9 and 5.2 s with three outages.

- **No one slowness that we tried gives both the waits and the CPU.** At 1.5, a healthy relay of `62eb38a` takes 0.319 core and a leaf 0.021, which is about 40% more than on the good day. Through three outages a relay takes 0.379, against 0.29 on the bad day.
  At 1.3 the CPU is closer, but no row is late, though rows were late on real machines. So something that the simulator doesn't charge for slows real machines.
- **Near the limit, small things decide the result.** With a slowness of 1.3, the worst wait of `62eb38a` is 9.8 s if a packet takes 100 µs in the tunnel, and at 150 µs the first outage stops most receipts. Try several seeds.
- **It flatters a design that passes.** Two changes in the table of waits cured the late rows: free signatures, and voting without waiting for the ledger. Both did better in the simulator than on real machines, and the second had half the real wait.
- **It has not reproduced a failure under equivocation.** Real machines kept desks waiting for 26 s in a workload with partitions and two spells of equivocation. We simulated its first 100 s, at `5bb0e0a` and a slowness of 1.5,
  and the worst wait in the first spell was 9.2 s. We did not simulate the second.

## The table of costs

The costs are all in `internal/lab/sim/costs/table.go`, and `--cost NAME=DURATION` changes a time. The costs are meant for a core whose neighbouring cores are busy, so most are above what a benchmark's tight loop gives.
The last column is one later run of `go test -run - -bench NAME`, on an AMD EPYC that others were using. It is a check on the table, whose first measurements were not kept.

| Name | For | In the table | A measurement |
|---|---|---|---|
| `Send`, `Receive` | A packet, with waking a thread | 35 and 45 µs | 110 µs together: `BenchmarkPacket` in `peer`, less its pause |
| `Kilobyte` | TLS and copying, at each end | 1 µs | 1.3 µs: the same, with 30 KB |
| `Dial`, `Handshake` | Calling, and each side's TLS | 100 and 500 µs | 1.3 ms for all three: `BenchmarkConnect` |
| `Tunnel`, `TunnelKilobyte` | A packet outside the process, at each end | 75 and 3 µs | **Fitted** to the waits. Real VMs took roughly 100 µs a packet |
| `Sign` | Making a vote | 370 µs | 160 µs: `BenchmarkSign` in `bls` |
| `Pairing`, `FurtherSum` | The least that checking votes takes, and each further certificate in that check | 1.4 and 0.73 ms | 1.1 ms: `BenchmarkVerifyEach/1`, before it lost the key's subgroup check. A further one adds 52%: `BenchmarkVerifySums` |
| `Weighing`, `Vote` | Checking votes together, and each of them | 500 and 110 µs | 70 to 100 µs a vote: `BenchmarkVerifyEach` |
| `Key` | Each key that a certificate's check adds up | 1.4 µs | [Up to 1 ms for 600](starts.md#checking-a-certificate) |
| `Add` | Each signature in a sum | 2 µs | 0.8 µs: `BenchmarkAddAHundred` |
| `Equation`, `Signer`, `Signature`, `Root` | Checking desks' signatures together, each key, each signature, and each without a hint | 100, 8, 4 and 4.3 µs | [`BenchmarkEquation`](signature-hints.md), on a Xeon without AVX-512 |
| `Instruction`, `BatchKilobyte` | The mempool's other work, on what desks submit and on other relays' batches | 3.5 and 20 µs | 3.5 µs a transfer, in a real relay's profile at `62eb38a` |
| `Unpacking` | Parsing an instruction of an envelope, and hashing it into its signers' trees | 1.2 µs | 1.3 µs: `open` in `BenchmarkRecorded` |
| `Submission`, `Receipt` | The API's work for each | 60 and 2 µs | 5 µs a transfer in all, in that profile |
| `Jobs`, for executing | 1.6 times the 3 µs that the job declares | 4.8 µs a transfer | 3.5 µs: `BenchmarkBlocks` in `replica` |
| `Jobs`, for checkpoints | 1.8 times the 250 ms that the job declares | 450 ms for 3 million positions | 8 µs a transfer in that profile, which is 380 ms |
| `Sync`, `DiskKilobyte` | The processor's part of a sync, and of writing | 200 and 1 µs | 670 µs with the wait: `BenchmarkSync` in `signing` |
| `Start`, `Row` | Starting, and each validator in the table | 15 ms and 20 µs | [52 to 65 ms](starts.md#what-a-start-costs) with 2,000 |
| `Position` | Opening a ledger, for each position | 200 ns | 390 to 450 ms for a relay's start with 2.5 million, on the same page |
| `Event`, `Height`, `LedgerHeight` | A call of the engine, and a final height's work outside it, in a validator and in a ledger node | 8 µs, 1.2 ms and 3.5 ms | None by themselves: only the totals below check them. `Height` was 3.5 ms too, and is scaled by [a leaf's profiles](leads.md) |

## Against the peak day

**It gets CPU about right at a slowness of 1.** In the first 12 s of the real peak day, at `0a0ba585`, a leaf took 0.012 core and a ledger node 0.20, which is 17 µs a row. Simulated on 40 validators they took 0.013 and, with the API's work spread over 198 relays, about 0.19.
But it charged half as much for executing as real profiles show, and more for signatures and the mempool.

**It gets the rounds of votes right at 1.5.** With 30% of stake away and little load, a pair of heights was sealed 0.86 s after its opening, against 0.77 to 0.9 s on real machines. It has also [ranked four designs](machines.md#ranking-designs) as real machines did.
