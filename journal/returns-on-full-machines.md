# Starts and returns on full machines

**The problem.** In a rolling upgrade of 2,000 validators on 122 machines of two cores, relays took up to 55 s to return ([bug 1530](bugs/bug-1530-relays-return-slowly-in-an-upgrade.md)). A second such day had no late row, but its slowest returns took 39 and 26 s, and one relay was not back when it was killed after 26. We read that day's logs and profiles, and those of a black start.

| What they showed | |
|---|---|
| A start at a niceness of 14 | Up to 36 s, in the first day |
| The slowest relay's machine | 26% stolen and 2% idle. Its ledger node had 0.3 core, and nearly four threads waited |
| Chores just after a start | In the black start, recalling refs and mending histories took 2.3 of one ledger node's 8.5 s of processor time, in the 14 s in which it faced the backlog |
| A replay in the background | After an import, one block took over 2 s. The next checkpoint, whose pieces came in 0.4 s each, took 5.8 s. We infer that its staging waited behind the replay |
| A first import | 2.4 s, where the next took 0.2. We infer that it waited for its own last checkpoint to be cut, in the background |

So on a full machine the priorities decided much. A ledger node's thread weighs 655 and a background thread 172. Three lanes of chores then get four fifths as much as the thread that executes blocks, and a replay in the background gets no more than each of them. [What a change of keys costs leaves](leaves-in-a-change.md) is the other part.

## The stand-in

Seven relays on one shared Zen machine without AVX-512, at 10,000 rows a second with 2.5 million positions. Three hold 76% of stake and have room, so the chain never waits. The other four share two cores in pairs, and other programs take 70% of those. Each run has six returns: five restarts, two of them together on one core, and an absence of 22 s. Its logs look like those at full size. Others were using the machine, so opening a ledger took 1 to 11 s whatever the build. Old and new ran in turn.

| Seconds | Catching up, mean | Slowest | The whole return, mean | Slowest | Rows' p99 |
|---|---|---|---|---|---|
| Before | 6.9, 3.6, 4.8 | 14.3, 9.1, 9.1 | 13.1, 7.6, 9.2 | 20.6, 13.8, 14.8 | 3.4, 3.2, 3.1 |
| Chores are put off, one run | 3.7 | 9.7 | 8.2 | 14.4 | 3.2 |
| A relay that is near keeps its priority, one run | 2.8 | 4.9 | 7.5 | 11.1 | 3.1 |
| **Both** | 2.2, 2.9, 2.0 | 7.1, 6.1, 3.4 | 6.1, 9.6, 6.9 | 9.0, 18.4, 9.5 | 3.0, 3.2, 3.0 |

The 18.4 s had 11.7 s of opening. The last three rows also have the cut in the ledger's lane, which we did not time apart, and the first run of both lacked the step "or since" below. The chores' gain by itself is within the noise here. By count it is 0.45 of the 2.6 s that a ledger node spent in its first 12 s, with a history of under a minute.

## Starts

Fourteen leaves of a table of 2,000 started on two cores, beside two neighbours with a ledger node's priority and 0.3 s of work each. Then four started beside 16 busy threads. Three runs each, in turn:

| Niceness | The neighbours took, s | If the leaves had no cached genesis | Beside the busy threads, the last leaf took |
|---|---|---|---|
| 0 | 1.00, 1.02, 1.06 | 1.38, 1.41, 1.48 | 0.9, 1.0, 0.9 |
| **4** | 0.91, 0.92, 0.91 | 1.56, 1.46, 1.31 | 1.4, 1.5, 1.4 |
| 8 | 0.88, 0.89, 0.92 | 0.98, 1.04, 1.04 | 2.2, 3.1, 2.9 |
| 14, as before | 0.91, 0.92, 0.83 | 0.85, 0.59, 0.62 | 9.8, 9.5, 9.1 |

With its disk, only a third of a start is on that thread, so 14 bought nothing over 4. **The price is 0.7 s for the neighbours, once, if a whole machine's leaves have lost their disks.** That is bounded by the starts' work, where a starved start is not. The thread now gets its niceness at once: it used to pass through 8, from which only root could have come back to 4.

## Catching up

A relay caught up in the background for its first 6 s, unless it was under 6 s behind. A mere restart on a full machine leaves it 8 to 16 s behind. The simulator's `crowdedReturn` shows the other side: 20 relays return in a burst to the one computer of the five that stayed.

| It has the usual priority | That story's worst wait, s, by seed |
|---|---|
| If it began under 6 s behind, as before | 3.4, 3.5, 3.3 |
| Always | 7.1, 5.6, 4.7 |
| If it began under 16 s behind | 3.7, 3.3, 3.4, 3.7 |
| **If it was under 16 s behind then, or since** | 3.8, 3.7, 3.6, 3.7 |

The last two rows are on a later simulator, which charges for more packets. We had expected to delete the rule, and the second row stopped us. To replay 16 s is less work than to open the ledger, which always had the usual priority.

A relay also [no longer gives up a checkpoint](bugs/bug-1519-a-start-starves-on-a-full-machine.md) whose pieces it is still checking or staging.

## Chores

`ledgernode/chores.go` has the rule. Mending histories, recalling refs and an archive's index wait while the machine is crowded and the last block of transfers was final here over 2 s after its date. That one test covers a start, catching up, a backlog and a night, and needs no knowledge of what a block holds.

| Danger | Answer |
|---|---|
| A proposer or a flood keeps blocks late | Waiting is repaid second for second, after 30 s at most |
| A desk needs a history that has a hole | Its read fails as before, and that resumes the mending |
| A retry's ref has not been recalled | It is told to look in its history, as before, and refs are recalled as far back as that one. Resuming all would have undone the gain, since every day has some retries |
| An authorisation would lack an approval that has not been recalled | The node says that it can't tell yet, and recalls all. Our first version missed this. The second refused every authorisation in a pause, which failed a test on a busy machine. Since [bug 1790](bugs/bug-1790-an-authorisation-lacks-its-approver.md), only one that lacks something is refused |
| A hole's first block is pruned meanwhile | A hole that is half as old as the kept history doesn't wait |
| The archive's queue of refs overflows, which triples the work | It doesn't wait beyond half full |

**It costs** one failed read, and about a second, to the first desk that needs such a thing in a pause. An archive can say `repairing` for 30 s longer. A member can end a pause by asking, which only brings back the old cost.

Checkpoints don't wait. A block needs each one's root, and the relays that are furthest behind need the newest pieces. Repairs were slowed on crowded machines already.

## Wrong guesses, and what is left

- **Replay is cheaper than following already.** It checks no signature and sends no receipt, and takes about a third of the time. What it still makes, the outcomes' tree and the histories' heads, is in the results that it must check.
- **Importing checkpoints in a row was the right choice.** In the black start one relay imported four, 8 heights in about 6 s each. Another, which stayed too near the tip to be offered one, replayed 8 heights in 9 s. Both were level only as the night ended, since a night goes as fast as the ledger nodes that it needs. We left the weighing as it is.
- **Opening is now most of a return.**
- **A relay with hardly more cores than following takes is still slow** ([bug 1300](bugs/bug-1300-a-starved-relay-returns-slowly.md)). Checkpoints bring it within 4 to 12 heights, and it must replay those faster than the chain moves.
- Serving a returning relay still runs in the background, in the lane that also serves batches. Answers took 0.1 to 0.6 s at full size. We did not try to raise it.
- Time that a hypervisor steals doesn't count as crowding, since the process's own figures don't show it.
