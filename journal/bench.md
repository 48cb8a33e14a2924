# A bench that can be believed

The bench must find wrong answers, must not flatter the ledger, and must run on 130 machines that nobody
coordinates. Figures are from single runs on one shared 32-core machine, at commit 9c41280 or shortly before.

**Record first, conclude later.** Each machine only writes down what happened; `report` reads one folder or many.
So one machine and many share all their code, and a run that loses power keeps its record. Killing six `bench`
processes mid-run and starting them again gave two sets of receipts, which the report held against each other. Gzipped
JSON lines were chosen over a binary format so that any script can read them: 210,000 answers took 2.4 MB, the
changed positions 1.9 MB, and all that 64 validators reported in 70 s took 28 KB.

**No coordinator.** Keys derive from a seed and the start is a time of day. Founding 2,000 validators with 2.5
million positions, and starting 15 of them, took 7 CPU-seconds. The one thing that can't be known beforehand is who
will have which role at the time of a fault, since heights don't keep to the clock exactly. Asking each machine's
own validator for the height could give different answers, and so more victims than intended. Machines count
from the time in the header of a block that is long final instead; four of them chose the same five victims.

**Order within a block.** The naive ledger needs it, but a receipt proves no index. The way down the Merkle tree is
proved, and sorts the same way, so `Receipt.Order` gives that.

**Old disks.** Copying a running validator's files one by one gives a state that never existed; pausing it for the
whole copy adds a fault that nobody asked for. Its files only grow, so it is stopped just long enough to open them and
note their lengths.

**Wrong clocks.** `time.Now().Add(offset)` also moves the monotonic reading, so setting a clock back by three minutes
would have frozen every deadline for three minutes, which no real machine does. The devnet moves the wall clock alone.

**The generator is not the limit.** With everything signed beforehand, sending 50,000 rows a second and verifying
their receipts took 1.0 core and 1.2 GB for a million rows, and no row left more than 25 ms late. Every report
gives that lag.

**Lateness breaks a promise too.** It makes the exit status non-zero, but is counted apart from violations, so
that an overloaded machine is not mistaken for a fork.

Wrong guess: that "every validator says that it votes" means that the chain is running. The first height of a new
network was sometimes an emergency block, decided after the load had begun. The load now also waits for a final block.

**A first vote is reported by the vote, not by a flag.** A validator's status said "voting" as soon as it was willing to. Certificates can't show a first vote
either, since they close at two-thirds. So the node calls a hook when a vote has been saved and sent, and the process writes one byte to the bench. The
pipe has a second use: the bench waits on it instead of on the process, which had tied up a thread for each validator.

**Leaves no longer run at a lower priority.** That hid their cost while all was well, and delayed the quorum when it needed them.

**Thousands on one machine.** Sampling every validator at the same instant is a burst of work that can hold up a height, so samples take turns. A validator
is asked for its status once a second until it has voted, not five times. Founding 2,000 validators takes 2.8 s on four cores, and each process then spends
0.09 s reading the genesis file.

**All 2,000 at full load don't fit on 32 cores yet.** In the one try, on a shared machine, all were voting 45 s after they were started and every row was answered rightly,
but after 30 s at the median. The 1,802 leaves are cheap. The 198 relays each check every signature, at about 0.16 core, which is the whole machine.

**One desk drives 30,000 a second.** On 24 validators, for 30 s, p99 was 2.45 s at 15,000 a second and 2.51 s at 30,000, and no row left more than 20 ms late.
