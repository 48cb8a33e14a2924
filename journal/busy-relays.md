# Relays that are short of processors

**The problem.** On 2,000 validators, the schedules `sleepers` and `blackouts` [broke the 10 s promise](promises.md) by minutes, though 250 validators pass them easily.
Both add bursts of 12,000 rows a second to outages. The relays fell behind, and stayed behind when the burst was over.

**How we looked.** We built the validator with a log of when each relay saw each candidate, endorsed it, executed it and voted, and with counts of what it was sent.
The averages had misled us: most machines were a third idle while the chain crawled. With 70% of stake present, a quorum needs 95% of it. So **every step waits for the slowest twentieth
of the relays**, and only their logs matter. Those had 0.2 to 0.4 of a core, on VMs that were up to twice as slow as the rest, with two to four relays on a pair of cores.

## Work that made more work

Each of these began as a remedy for a lost message or a dead peer. On a machine that was merely slow, each made it slower.

| What happened | How much | The repair |
|---|---|---|
| A desk's second copy was batched again, because the first batch was still unchecked or full blocks had left it out | Up to 73% of the instructions in batches were copies | A relay looks among its unchecked batches too, and a full block's leaving a batch out isn't held against it. In a model of a backlog, 32,367 copies of 64,000 fell to 467 |
| A relay executed the first candidate, undid it for the second, and executed the first again when it won | Three executions for most blocks | It keeps the one in hand |
| A late quorum opened emergency mode | A dozen candidates, each with its committee | Timeouts stretch with a relay's own execution time, up to one interval |
| A late quorum also sent every vote to the fallback collectors | Nine times the packets, at the largest relays | None. We tried going back to the first collectors when the fallback ones made no certificate either (`caa8089`), and [took that out](attacks.md#a-repair-that-opened-a-hole). The last two runs below had it |
| Every inventory and every candidate asked for its own copy of a missing batch | One relay read 114 MB for a backlog of 14 | Repeats are rationed when they are asked for |
| A relay that was catching up checked signatures that would be final before it could vote | More than its replaying | [It rests](starved-return.md) |

The ration was our second attempt. [The first](backlog.md#copies-that-arrive-for-nothing) slowed the requests once copies had *arrived*. But the relays that needed it were too busy to read those copies,
and had asked eight times before they did. In a test of that case, requests for 600 batches fell from 11,812 to 1,093.

For the fallback collectors we also thought of waiting longer when the last rounds had been slow, and of adding them a few at a time. Either would let faulty collectors answer just in time and gain about
a second at every pair of heights, so we built neither.

## Cheaper work

[Execution](execution.md) takes two-thirds of what it did. A small lot of votes takes a third less to check. And [our own batch equation](desk-signatures.md) for desks' signatures came back.

## What that gained

These are one run each on 2,000 validators, pinned to pairs of cores. The speed of the VMs differed from day to day by up to 1.7 times, so the rows compare only roughly. No run gave a wrong answer.

| Commit | Validators' cores | `sleepers`: late rows, and an ordinary row's worst wait | `blackouts` |
|---|---|---|---|
| `67b285b`, before | 240 | 382,478; some never answered | 619,044; half never answered |
| `fa38ca9` | 180 | 138,148; 30.5 s | 282,291 |
| `2bf3cbb`, all but the ration | 240 | 31,206; 17.8 s | 206,201; 43.2 s with the stall |
| `c5b8fc1` | 240 | 37; 10.3 s | Not played with its bursts. Without them, 2,075 |

In the last two rows the chain recovered within half a minute of each burst's end. **It still misses the promise there.**

## What is left

In the 21 s after a power cut, we estimate that one slow pair of cores did this work, which is all that it had:

| | Seconds of processor time |
|---|---|
| Two relays checking 150,000 rows' signatures | 13 |
| Fifteen leaves voting | 9 |
| The leaves starting, half of it decoding the table's keys | 5 |
| The relays opening their ledgers | 5 |
| The relays' votes | 5 |
| Execution | 3 |
| Copies, before the ration | 2 to 6 |

No item is most of it, and keeping the promise through such a burst would take about half. These are the next things that we would try, with what each should save on such a machine:

- **Forward leaves' votes unchecked** until a collector's sum fails. Checking them is a tenth of a relay's time. A liar could then spoil one round at will, so this needs the simulator's attacker first.
- **Keep the table's decoded keys on disk.** It saves 0.1 s at each start, which matters only where many validators share a core.
- **Hold back emergency mode's votes while a full block is being checked.** It saves about a tenth, and gives an attacker who fills blocks more time.

One thing would end the problem: letting a slow relay vote on the word of the others, as a leaf does. We keep to the rule that a relay never votes on trust, since the margin against forgery is made of it.
