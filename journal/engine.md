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

`tidelab sim whole` gives 4 to 7 engines a simulated network, disks and processors. Each seed picks two to six of 19 kinds of fault, and lets them overlap for 15 to 60 s.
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
- The API, the client and the transport are imitated, not run. A transfer's wait counts from its last signing, and not at all once its receipt has been pruned.
- Faults stay within what can be survived. Archives with a third of stake only ever lose power, and under a third of stake loses signing records.
- Desks' signatures are real in one seed of 25, and validators' in one of 1,000. The rest are keyed hashes.
- A job's work happens at one instant, so races between lanes are left to the race detector. Power can fail in the middle of a job, though.
- Jobs cost what their authors estimate, times 1 to 3,000. Blocks are small, so a slow return shows only on a machine that is made slow.

## What it has shown

Seeds 0 to 19,999 break no promise. They made 992,388 heights final and verified 30 million receipts, at 0.16 CPU-s a seed. `make test` runs 300, and checks that 20 give the same trace twice, to the checksum of every message.

**Bugs.** It found two in its first 5,000 seeds, both of them between packages: a Ratify without one of its batches on disk, and a false alarm on a relay that had come up below its store's height.
It raised three false complaints too, which we fixed in the simulator. A job begun on a slow machine stayed slow after the healing. A busy loop was taken for one that spins. And the
wait counted operators' instructions that had lost their authority on the way, and the search for an archive that still had an old receipt.
