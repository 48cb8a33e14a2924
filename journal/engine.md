# The validator as one state machine, and simulating all of it

**The problem.** The [first simulator](simulator.md) runs consensus against stand-ins, and 38 of the first 61 [bugs](bugs.md) were somewhere else. Three that could lose the
chain survived 100,000 seeds. The parts where they hid could not be simulated: the node's policy lived in goroutines that read the wall clock, so no run could be repeated.

## The engine

Everything that decides is now in `validator/engine`, as a state machine. [architecture.md](../docs/architecture.md#inside-a-validator) describes it. These were the choices.
None was measured against its rival, so take the reasons as arguments.

- **Not `testing/synctest`.** It gives goroutines a fake clock, but the scheduler still picks their order, so a failure can't be replayed from a seed.
- **A job is two closures,** one off the loop and one on it, rather than a type of request and a type of answer for each kind of slow work. The code that starts
  something stands beside the code that finishes it. The price is that nothing but review and the race detector keeps a job's work away from what the loop owns.
- **One loop for all parts,** rather than one each. They ask each other questions at every vote, which would otherwise need locks or copies. The price is
  that every part must keep its calls short. We broke that once ourselves: the status asked the store for its gaps, and the store holds its lock while it begins a segment.
- **The loop is a lock, not a goroutine.** Whoever has an event makes the call, so a message wakes no second thread. Bulk events queue for a second lock first,
  which leaves at most one of them ahead of a vote.
- **The loop doesn't wait for the disk.** The old driver did, which made "nothing leaves before it is saved" easy. Now the mempool shares the loop, so the outbox holds back
  all that consensus says after a save. Holding back only the vote would be wrong, because a collector adds its own vote into certificates.

**What it costs.** These are single runs of 40 validators at 3,000 transfers a second, on a machine that was badly overloaded by other work, so only CPU time and memory mean anything.
They compare whole versions, and most of the gain is from leaves keeping no ledger.

| | A relay | A leaf |
|---|---|---|
| `c1b0bfa` | 0.225 core, 99 MB | 0.026 core, 49 MB |
| `ec1f672` | 0.200 core, 71 MB | 0.014 core, 27 MB |

We aimed at 0.012 core for a leaf. Its profile accounts for 0.009, of which 71% is BLS: about six checks and four signatures in each pair of heights. Syncing is 8%. With 2,000
validators in the genesis a leaf starts in 0.12 s, and then takes 30 MB.

## The simulator of whole validators

`tidelab sim --liars=false` (at the time, `tidelab sim whole`) gives 4 to 7 engines a simulated network, disks and processors. Each seed picks two to six of 19 kinds of fault, and lets them overlap for 15 to 60 s.
With every kind in every run, the chain would seldom get far. Segments, ref tables, checkpoint intervals and the ledger's limits are tiny, so that a minute reaches their edges.

| When | The judge checks |
|---|---|
| A message or report leaves | It holds no vote, alone or in a sum, whose record a power cut would lose. For a relay's Ratify, the same goes for the batches. |
| A vote is saved | It breaks no signing rule, across all of that validator's lives. |
| A block is reported | An attested one has a quorum, and is replaced only by a lower iteration. Final ones verify, form one chain, and have the naive ledger's outcomes. |
| After every event | No reported final height falls. Nobody is banned, raises an alarm, or stops with a sound disk. |
| At a start | A sound disk still has every height that was announced from it. |
| Within 90 s of the last fault | Everyone votes, and every instruction has its answer. |
| In one run of five | Up to 30% of stake then drops out, and no transfer waits 10 s. |
| At the end | Every archive gives every confirmed receipt, each instruction had one answer, and all positions are the naive ledger's. |

The first check knows no message's format. It looks for the bytes of the signature in all that is sent, and for the bytes of the record in what the disk has synced.

**What it leaves out.**
- Nobody lies, and nobody forges: that is for the first simulator and the bench.
- The API, the client and the transport are imitated, not run. Each signing of a transfer has a wait of its own, which ends when it is answered or its key is replaced. A repeat of an old transfer whose receipt has been pruned is not timed.
- Faults stay within what can be survived. Archives with a third of stake only ever lose power, and under a third of stake loses signing records.
- Desks' signatures are real in one seed of 25, and validators' in one of 1,000. The rest are keyed hashes.
- A job's work happens at one instant, so races between lanes are left to the race detector. Power can fail in the middle of a job, though.
- Jobs cost what their authors estimate, times 1 to 3,000. Blocks are small, so a slow return shows only on a machine that is made slow.

## What it has shown

At `307eb5b`, seeds 20,000 to 39,999 break no promise. They made 994,633 heights final and verified 30 million receipts, and went up to 57 heights without a seal.
Every validator voted again 1.7 s after the last fault at the median, 6.0 s at p99 and 29 s at worst. With up to 30% of stake away, a run's longest wait was 2.5 s at the median
and 8.1 s at worst. Seeds 0 to 19,999 were clean some commits earlier. A seed takes about 0.16 s of a core. `make test` runs 300, and checks that 20 give the same trace twice, down to
the checksum of every message. Any change to the validator sends a seed another way, so a seed's number means something only with its commit.

**Would it have found the three ways to lose the chain?** We undid each fix in turn, and changed nothing in the simulator. It knew of them in the sense that we had chosen its kinds of fault
with them in mind, but no seed is aimed at one.

| Undone | Seeds that fail | The first | It says |
|---|---|---|---|
| Both legs of a trade count against the position limit | 8 of 1,500 | 227 | the ledger and the naive one differ |
| An archive leaves a gap instead of skipping to its checkpoint | 27 of 1,500 | 5 | an archive has pruned a confirmed receipt |
| A seal doesn't make a relay discard its branch | **0 of 20,000** | | |
| A vote waits for its record | 30 of 30 | 0 | it left before it was on disk |
| A Ratify waits for its batches | 30 of 30 | 0 | the same |

All but the third were run at `ec1f672`. The first is caught where the limit is overshot, before any restart. We didn't put back the check in `Restore` that turned it into a wipe.
The third needs 16 unsealed heights, everyone stopped, slow execution and a late seal, all in that order, and random faults didn't line up so. When they are lined up by hand
the simulator shows it at once: that is `TestASealThatFindsEveryoneExecutingALongBranchAgainMakesItFinal`. So bugs that need four coincidences are still beyond it.

**Bugs.** It found two in its first 10,000 runs, both of them between packages: a Ratify without one of its batches on disk, and a false alarm on a relay that had come up below its store's height.
It raised three false complaints too, which we fixed in the simulator. A job begun on a slow machine stayed slow after the healing. A busy loop was taken for one that spins. And the
wait counted operators' instructions that had lost their authority on the way, and the search for an archive that still had an old receipt.
