# Faults on real processes

*The runs under the headings below predate [roles](roles.md) and [batchers](batchers.md). The offers, feeds and priorities that they tuned are gone.*

`make faults` runs each trial on 100 validator processes (8 of them relays) at 3,000 transfers a second, for about
60 s, with round trips of 80 to 160 ms, and judges it by the bench's report and the audit. `make test` runs it in small.

The newest full run is in [docs/performance/faults.md](performance/faults.md). At `e5fef66`, 53 of 56 had passed. This page keeps the other runs.

In that run, at `a05faf3`, `dark` missed the 10 s promise. Its backlog fills the eight cores, and they had stood idle for 3 s while restarted relays refused submissions. Relays now
[take them sooner](backlog.md). `dark` then passed at `32272bd` and `a65c09f`, with worst waits of 51.7 and 51.2 s.

Only a few other trials were repeated at `a65c09f`. There `power-cut` missed: it resumed after 5.18 s, against a limit of 5, though no row was late. The likely cause is that
the first block after a restart had become a full one, which takes longer to check. It missed again at `b3544f2`, at 5.17 s. After [the work on busy relays](busy-relays.md) it
resumed in 4.47 s, and `dark` passed with a worst wait of 51.8 s. That was one run of each, at `8a2c2db`, on eight cores of a larger machine.

## Clearing a backlog

The first full run on one commit (`e980202`, each trial alone on an 8-core VM) passed 48 of 56. Seven misses were backlogs after a
stall. In `long-stall` the machine was full, each relay got the same 0.2 core as a leaf might, and received 4.7 MB/s to batch 0.4.
We tried two things, one run each, and kept both:

| Rows late, or the verdict | Before | A window on offers | Relays before leaves | Both |
|---|---|---|---|---|
| long-stall | 55,837 never answered | 18,211 late | 56 late | backlog over 10 s |
| power-cut | 69,958 late | backlog over 10 s | passed | passed |
| split | backlog over 10 s | passed | passed | passed |
| third-killed | backlog over 10 s | passed | passed | passed |

The second changes only how a devnet shares one machine, not the product. `long-stall` still misses, with 18,796 late in the next run:
its backlog is one block of 20 MB, which a hundred validators must execute on eight cores. [backlog.md](backlog.md) goes on from there.

## The first runs, on a shared machine

**No run gave a wrong receipt, position or final block. Many missed the time limits.** One network needs 5.5 cores, and a relay 0.25. The 32 cores were shared and often saturated,
and then a relay got no more than that. Load is the highest one-minute load average during the run; it is a poor guide,
since runs at 180 have passed and runs at 125 have not.

Waits are in seconds over the whole run, so in a stall they include the stall. "Resumed" runs from the restart or heal to
the first new receipt, and "voting" from a restart until the last validator votes. Every finished run of each trial is listed,
but for the first try, in which `kill-roles`, `pause-roles` and `under-third` left up to 109,024 rows unanswered at load 231.

| Trial | Commit | p99 | Worst | Resumed | Voting | Load | Verdict |
|---|---|---|---|---|---|---|---|
| kill-largest | 5e24e9f | 5.01 | 5.67 | | 5.9 | 182 | passed |
| kill-smallest | dfd6e67 | 5.08 | 6.16 | | 17.8 | 51 | passed |
| kill-region | dfd6e67 | 4.82 | 5.30 | | 7.9 | 66 | passed |
| kill-roles | dfd6e67 | 4.76 | 5.37 | | 6.0 | 163 | passed |
| | 5e24e9f | 4.59 | 6.14 | | 7.8 | 128 | passed |
| pause-largest | dfd6e67 | 4.56 | 4.87 | | | 56 | passed |
| pause-smallest | dfd6e67 | 5.30 | 6.09 | | | 42 | passed |
| pause-region | dfd6e67 | ∞ | ∞ | | | 218 | **missed**; also the first reporting bug below |
| | 5e24e9f | 4.60 | 5.15 | | | 112 | passed |
| pause-roles | b15abae | 4.87 | 5.35 | | | 121 | passed |
| second-wave | 5e24e9f | 4.73 | 6.27 | | 4.8 | 155 | passed |
| under-third | b15abae | 5.27 | 5.96 | | 5.6 | 121 | passed |
| third-killed | b15abae | 20.5 | 21.1 | 3.12 | 6.1 | 78 | passed |
| third-paused | b15abae | 17.4 | 18.1 | 0.34 | | 78 | passed |
| split | b15abae | 20.2 | 20.9 | 0.78 | | 136 | **missed**: 31,655 rows late afterwards |
| | 5e24e9f | 18.6 | 19.1 | 1.02 | | 140 | passed |
| long-stall (45 s) | 5e24e9f | 55.8 | ∞ | 3.24 | 12.5 | 178 | **missed**: 714 rows still open 55 s after it |
| stampede | 5e24e9f | 4.59 | 5.12 | | 10.0 | 100 | passed |
| stampede-checkpoint | 5e24e9f | 9.61 | 12.05 | | 20.9 | 178 | **missed**: 833 rows late |
| power-cut | 5e24e9f | 15.4 | 21.3 | 4.44 | 6.0 | 178 | **missed**: the backlog took over 10 s |
| | 5e24e9f | 12.7 | 13.2 | 4.02 | 4.8 | 140 | passed, with no change but fewer networks beside it |
| equivocate | b15abae | 29.8 | 30.8 | | | 136 | passed: evidence against 8 of the 8 liars, and nobody else |
| censor | b15abae | 5.34 | 9.41 | | | 127 | passed |
| silent | b15abae | 5.21 | 5.84 | | | 109 | passed |
| flood | b15abae | 5.15 | 6.46 | | | 88 | passed: 36 bans, none of an honest validator |
| flood-smallest | b15abae | 5.00 | 5.59 | | | 80 | passed: 212 bans |
| clocks | b15abae | 4.81 | 5.29 | | | 84 | passed |
| clocks-all | b15abae | 5.18 | 5.67 | | | 84 | passed |

The runs on b15abae came before the script called the audit. `healthy` and `cut-region` have not been run.

**Random schedules.** Seeds 1 to 18 ran at 3,000 a second, at loads of 103 to 255. In their last runs 8 passed (3, 4, 6 to 10, 13);
2 (5, 14) showed the second reporting bug below; and 8 (1, 2, 11, 12, 15 to 18) missed time limits, most with rows never answered.
An earlier try at seeds 1 to 7 missed them all. For want of cores, seeds 19 to 30 ran at **1,000** a second, on 5e24e9f: all 12 passed.

**Disks**, by hand on 4 processes at 3,000 a second, worst wait 4.10 s: a second process and `override-record` were refused a
directory in use; a validator whose disk filled up exited with the reason, refused to start while it was full, and voted 3 s after
starting with room; one with garbage in every file but its signing record voted after 3 s. `internal/node` has these as tests,
with a failed fsync, a corrupt signing record and the override.

## What it found

[bugs.md](bugs.md) has each with its test: a final height that could fall, two faults in the order of attested and final reports,
emergency blocks for ever behind a backlog, and catching up that starved.

**Overload is the weak spot.** Once relays get less CPU than the load needs, waits grow without bound, and the backlog drains
far more slowly than it should, because desks and entry nodes send again what is merely slow. Checking offers in lots and not
checking copies twice helped: 8 validators on 2 shared cores at 3,500 a second, after a 10 s partition, left 36,156 rows
unanswered instead of 67,115 and sent 1.13 MB/s instead of 1.90 (one run each). The window above came later.

**Where an outage's worst wait comes from.** p99 is within 0.7 s of a healthy network's 4.6. In `kill-roles` and `second-wave` the
worst, 6.1 and 6.3 s, belongs to 23 and 2 transfers sent 0.3 s before the kill, which missed one block: they had probably reached
only relays that died. At `under-third` the height in progress took 1.3 s longer, since every remaining vote was needed. Censors tell
the desk that a dropped transfer has spread, so one that met only censors waits until a block has passed without it.

## The attackers

`internal/lab/adversary` sits on the wires of an ordinary node. Equivocators propose two blocks, sign everything they hear of, and
hide each camp's blocks from the other. To see that this is a real attack, 4 of 10 equal validators played it: in 2 of 3 runs an
attested block of iteration 0 was replaced, and the bench said so. It is a race, and a partition gives about one try, so for a while it was not a test.
Twenty partitions, of which they won 5 to 9 in each of six runs, were not enough either: on two busy cores they lost all 20. The first
hidden block strands a side, so a liar had to be next to propose while the sides were level.

`TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut` now has them lay an ambush in one partition (`ambush.go`). They behave until one
of them is to propose iteration 0, and then hold the chain at that height, repeating each side's twin, until both are sealed. The first
version failed once in six runs under load: a lagging side caught up, and the proof of the parent showed it the other twin's seal. So neither
is sealed until both are ratified. What is left of the clock is the partition's length, 22 s: with 32 busy loops on their two cores, the
liars needed 4 to 7 s of it in 18 runs. Three equivocators must fail in the same ambush, and in the 20 partitions. With the quorum lowered to 55%,
their ambush replaced a block.

Later the ambush worked in only 2 runs of 12, for three reasons. A side without a collector could not seal its twin, so the liars now add up each other's
seals. A slow liar sometimes proposed after a higher iteration had been ratified, so they now give up that height and wait again. And a fork sometimes
stopped the chain before either twin was final, which neither the bench nor the audit counted as a broken promise. It then worked in 80 runs of 80, twenty at a time on four busy cores.

Flooders are held to 10,000
messages a second together, since they share their victims' cores.
