# Which twin is active

## The problem

Bugs 513, 532, 612 to 616 and 637 were all in the choice between a relay's two ledger nodes, and each patch bred the next. Three things were wrong with it.

1. **It was blind.** The active one was replaced for being in trouble, with nothing to show that the other would do better. So every outage of others made twins change places, and luck decided where they stood when it ended.
2. **One relay's choice depended on the others'.** A standby could be called only while its first machine was down. Standbys that needed each other were therefore cut off whenever they were tried.
3. **It had no home.** Desks know only the first machine, and nothing went back to it. Refusing calls to a standby was the only force that did, so mending 2 stranded desks.

## The rule

The active twin gives way once it has had a handicap for a turn, while the other has had neither that nor a worse one. From the worst, they are: silent, cut off, behind, stuck on a block, and unknown to desks.

A standby finds out whether it is cut off by probing the other relays. A relay counts as reached if its published ledger port answers, or its validator does for its twins. Neither depends on which of those is active, since the validator passes calls on to either.

| On real processes | Before | Now |
|---|---|---|
| Three first machines cut off, and the fourth validator dead | no receipt in 45 s | one change each, and waits of 2.2 s |
| Two cut off | 11 changes each in 80 s, and waits of 15 s | one change each, 2.3 s |
| Partitions of 7 to 14 s | some relays left on standbys | no change, and a receipt within 2.5 s of each heal |
| Each first machine cut off in turn, and healed | with the last patch, no receipt in 45 s | 1.1 s |

## What else was weighed

| Option | Why not |
|---|---|
| Pass calls on once a standby has done better | Tried. It mended the case of two, and stranded desks |
| Go back to the first machine blindly, now and then | Each try of one that is still cut off stops that relay for over 3 s |
| Probe with a pass, or through the passage | A key has one place at each peer, so the probe would evict its twin's call |
| Probe with a bare TCP connection | A validator's open port says nothing of its ledger nodes |
| Go back only to an archive that is whole | Tried. A standby always lacks its newest signatures, so it never went back. Asking only for no gaps still kept desks out for as long as a repair took, and the active one can repair from its twin anyway |
| Pass calls on only to an active standby | Tried. A probe then passed where no link could be made. An independent model-run test shut only a first machine's ledger port, and saw 11 changes in 70 s and waits of 18.5 s |
| Publish both addresses | It changes the table's format |

## Costs

- Going back is a second takeover, in good times.
- A probe is half a handshake. A standby makes a round of them every 10 s, and about one a second in trouble. A round ends once enough stake has answered. Probes wait in the strangers' line, so a flood there can keep a cut-off twin active.
- A link that was made through a validator stays there until it breaks, and uses that machine's line.
- Being stuck shows only in the active twin, so those turns are still blind, and double.
- A first machine that passes its probes and fails when active is tried again, at last every 32 s or so. An independent model-run test narrowed a needed one's line, and each try then cost 11 to over 40 s. So owing a verdict now counts as stuck. The rest is [open](bugs/bug-688-hand-back-to-a-faulty-machine.md).
- A standby of an older build makes no probes, and counts as in reach.

## Second design: only silence

All of the above has been deleted. The rule guessed, from small probes, whether a machine would do the work, and each wrong guess stopped a relay for seconds (bug 688). Nothing short of making the machine active can tell. So the validator now goes only by what it knows at first hand: a link has ended, or pings go unanswered while the other twin answers.

- An operator hands back by restarting the standby. That needs no new command, since an ended link already means a takeover. The alert `OnStandby` asks for it.
- Silence is counted in reviews and not by the clock, so a frozen validator needs no excuse of its own (bug 690).
- The reviews, and the validator's repeating of its standing, now run in the engine's `Tick`. The ledger node judges its validator's silence, and both judge a run of empty blocks. The simulator attaches its ledger nodes through `Twins`, but it still has no second one.

**What failed.** The first run of the case `standbys` had 8 rows late, by up to 0.8 s. Standbys froze just as their first machines woke, 14 s behind, and a twin that is behind waited 6 s to take over. It can fetch only from the silent one, so that wait bought nothing. It now applies only from a minute behind. The same scene gave the untraced wait of 25 s in [the last check](last-check.md).

**What it gives up.** A ledger node that is cut off from its peers, or only slow, stays active (bugs 532 and 616 come back as a stated limit). Its relay reports `stalled`, and a restart changes places. And if every relay had a standby, and every first machine failed once, desks would have nobody to call until an operator acted.

## Third design: shared work

Silence alone was wrong both ways. A slow block looked like silence (bug 1516), and a machine that was cut off did not (bug 1517). Desks could not reach a standby (bug 1515).

This time the simulator got twins first: `internal/lab/sim/twins.go`. Its two properties failed within the first 25 and 35 seeds, ten times each. One plays each seed with and without standbys, through passing kills, pauses, hangs, cuts, slow blocks and power cuts. The other gives one twin of each relay a fault for good.

**The standby does the same work.** Its validator shows it each block, certificate and candidate. It gets the batches from its twin, checks and executes them. So a slow block makes both late with their pings, and a takeover finds the results ready. The active one also answers each `Standing` with a pulse, from its loop. The rule is in `engine/takeover.go`, and [the manual](../docs/operating.md#a-standby) has its table.

**A cut can only be tried.** We wanted evidence for that too, and there is none to be had. If two relays need each other and both first machines are cut off, neither standby can reach an active ledger node until one has taken over (bug 637). So one that is cut off gives way if its own validator has the links that it lacks. The try costs little, since that twin is of no use meanwhile, the standby is warm, and desks reach either. Those three were missing from the first design. Later tries wait for a random time, or two relays would change in step for ever.

**Desks reach either.** The first machine passes their connections on, which serves released desks too. For a first machine that is down, `addresses.csv` may have a column `standby`.

| Measured, by model-run tests | |
|---|---|
| One twin of each relay fails for good, 2,000 seeds | Every row got its receipt. A seed's longest wait: median 4.8 s, 90% 9.5 s, 99% 16.7 s, worst 44 s. |
| Rows that were late in 200 seeds of passing faults | 140 of 18,600 with standbys, and 216 without |
| Seeds with a row that is late only with standbys, and on time by 2 s without | 17 of 1,200. In none had a takeover delayed it: the row had missed the last block before a fault, or met other proposers. Two runs that both lack standbys, and differ in one random draw, fail that test in 9 of 600. So it can't tell below about 1.5%, and a wide sweep of it fails |
| Real processes, with one to three needed first machines cut off silently | The first payment took 4 to 6 s, and later ones 2 s |
| A block of 6 s, in a patched build | No takeover, and 8 s. Before, 6 takeovers and 15 s |

| What failed | |
|---|---|
| Asking whether the validator is stalled for want of ledger nodes | That flag drops for many seconds in an emergency, so tries stopped. It now goes by its own links |
| Letting the standby fetch after the vouching | In a network of one relay, the first machine died with the only copy of a ratified block. A relay that can vouch alone now waits up to 0.5 s for its standby's copy |
| A try just after a proposal | Seed 828. The old twin took the only copy of its batches with it, which cost 6 s. A try now waits up to 0.5 s after a proposal |
| Trying a cut with twins of release 0.3 | On real processes a sound relay tried too, and no desk could follow. Such a first machine now stays, as in that release |
| Striking for good while standbys were still down | Three seeds in 1,000 lost every copy of a final block. No twin can work then, so that property first lets both catch up |

| Not chosen | Why not |
|---|---|
| Excuse a ledger node that is using its processor | Desks' traffic would hide a hung disk, and a block can be slow on the disk too |
| Pass desks on at the validator | It would put them on the machine with the vote key |
| Publish the standby's address in the table | It changes signed bytes |

**Costs.** A standby needs its twin's cores, and up to 16 MB/s of that one's line. While others' ledger nodes are out, twins change places every 4 to 12 s. A desk that knows only a first machine which is down can't use that relay. The link has two new messages, which are used only if both builds support version 5.

### Overlapping troubles

The properties played one trouble at a time, so no standby was ever unfit while another relay restarted. An independent model-run test found two regressions there: bugs [1802](bugs/bug-1802-a-barred-standby-takes-over.md) and [1803](bugs/bug-1803-a-vain-try-makes-rows-late.md). A third property now plays that, and the old rule fails 13 of its 24 seeds. It also fails if a standby that hangs takes over, which the first two missed.

The turns are now uneven. The twin that is tried gets 4 s, and only the other's turn is random. In 600 seeds of faults for good, that left the median and the 90% at 4.9 and 9.7 s, and the worst went from 26 to 19 s. That property now waits only until one machine that stays has the final block, so the others may lag.

A standby now knocks before it is tried: [bug 1807](bugs/bug-1807-a-try-has-no-evidence.md). The first design turned down a bare connection, since an open port says nothing of the ledger nodes behind it. That is so, but one that can't be reached says much of the caller. So a knock never causes a takeover, and can only put one off.

In 240 seeds of overlapping troubles no unfit standby took over, and no row was late for it. In 500 seeds of faults for good, the median, the 90% and the worst were 4.8, 9.6 and 19.3 s, as before.

### The seeds that fail the property of lateness

With the knock, 16 of 1,200 seeds fail: 279, 346, 353, 371, 560, 605, 620, 662, 772, 860, 862, 938, 1076, 1079, 1092 and 1142. In each, the late row belongs to the second trouble. By then the two runs have parted: an earlier takeover, or just another random draw, has moved the times of blocks by up to a second. So a row that made the last block before the fault in one run misses it in the other, and sits out the whole fault.

To check that, we played each seed with standbys, and again alike up to the instant of the trouble, when every twin that stood by was stopped for good. In all 16, every late row then waited 8 s or more, so none fails that comparison.

Of all 1,200 seeds, 228 have a late row, and only seed 97 fails it, with 10.4 s against 7.8 s. It has no takeover. After its power cut a validator drew a start that was 0.4 s later, and the row seems to have missed a block by that or by its resending. Both comparisons allow 2 s, so neither shows that a try of a sound standby is free: in seed 938, which has one, a row waited 10.2 s against 9.5 s.
