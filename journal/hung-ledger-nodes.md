# Telling a ledger node that hangs from one that is slow

A validator replaced a ledger node that ended, but one that hung only after 16,384 unread messages, which is over ten minutes. [A check of the promises](promises.md) froze the ledger nodes
of 23% of stake while 30% was down, and transfers waited for as long as it left them frozen.

Killing is easy. The difficulty is not to kill the wrong one. When hundreds of ledger nodes return together on small machines, some make no headway for many seconds. Replacing those would throw
their work away, and add the opening of a ledger and hundreds of handshakes, just when there is least to spare.

Only the last of these ways was built. The others were set aside by argument.

| Way | Why not |
|---|---|
| A deadline for executing a block | Any figure is too long for a hang or too short for a starved machine. One that grows after each replacement is a heuristic to tame a heuristic. |
| A heartbeat from a goroutine of its own | It goes on beating through a deadlock, and it is late when the process waits for a core. |
| The ledger node watches itself | A stopped process watches nothing. |
| Its processor time stands still | That of a deadlocked one doesn't: it still reads batches and serves desks. That of a starved one may. |
| **A ping that waits for its jobs, and the states of its threads** | Chosen. |

No job ever waits for a peer or a timer. So while a job is unfinished, a sound process always has a thread that is running, is waiting for a core, or is in a call to the disk. That holds however slow
the machine is, and so no time limit has to be guessed. The validator reads the states from `/proc`, and only while a ping is unanswered. A healthy ledger node costs four small messages a second.

The bench starves a process by stopping it for most of the time, and so does `cpulimit`. A stopped process therefore counts as hung only if it has also had no processor time at all.

## What we had wrong

We thought that a ledger node with one deadlocked lane would be idle for most of the time. Two of the simulator's first seeds had a slow machine on which checkpoints followed each other without a gap, so it always looked busy.
One transfer waited 12 s, and another for ever. Now no checkpoint or repair begins while a ping waits for any other job. And a look that finds work takes back only a quarter of one that didn't, where it took back the whole.

## Measured

These are real processes on three cores of one machine, one run each: 20 equal validators at 600 transfers a second. Six are killed. Ten seconds later a script sends SIGSTOP
to the ledger nodes of five more, and SIGCONT after 16 s.

| | Worst wait | Late |
|---|---|---|
| Before (`084cf0b`) | 18.8 s | 4,980 |
| With the watchdog | 5.5 s | 0 |

On the same network we then starved two ledger nodes to a tenth of a core and two to a fiftieth, restarted one of each on an empty disk, and paused two validators with their ledger nodes for 15 s. None was replaced.

The simulator runs the same watchdog, and has a new fault that deadlocks one lane of jobs. Its judge fails a run in which a ledger node is killed that was neither stopped nor deadlocked.

## What it doesn't catch

- **A disk that never answers.** We had meant to replace that one too, but nobody can. On a file system frozen with `fsfreeze`, a process that we sent SIGKILL stayed until the thaw. It would keep the directory's lock meanwhile,
  and its successor would need the same disk. Nor can a sync that is stuck be told from one that is slow.
- **A deadlock in one lane, while blocks and desks alone keep the process busy** for four-fifths of the time. It is found when the load eases.
- **An endless loop** looks like work, so it is found [only after 20 s](bugs/bug-83-slow-ledger-nodes.md).
- **A ledger node on another machine,** whose threads the validator can't see and which it can't kill. The alert `NoLedgerNode` doesn't fire either, since the link stays up.
- **Any system but Linux.**

It can be wrong in two ways. A ledger node that a debugger holds is killed. And some file systems, such as those of FUSE, let a thread wait for them in an ordinary sleep, so on one of those a sync of 3 s would pass for a hang.
