# Bug 1300: a relay that is short of cores returns slowly

**Open.** It is what the fix of [bug 1272](bug-1272-a-slow-relay-chases-short-blocks.md) left. At full size the last relay has taken 24 to 28 s, and the limit is 20.

**Cause.** A checkpoint is 4 to 12 heights old when it is chosen, and more once it is imported. The rest must be replayed while the chain goes on. A relay that replays 1.5 heights a second, where one comes each second, takes 10 s for five heights.

**At full size,** in `peak-day-37`, the median relay was back in 10.3 s, and two of 54 took over 16 s. The slowest took 27.7 s: 4.5 to open its ledger, 14 for three checkpoints, and 9 to replay.

**Tried.** That relay read 61 MB for 42 MB of changes, so we had it fetch no batch until a checkpoint's pieces were in: [the patch](../tried/batches-after-pieces.patch), which also has its benchmark. Six of 20 relays return to a moving chain of 10,000 rows a second, with their work tripled, and servers give 3 MiB a second. Over eight absences of 23 to 30 s, the last was level in 9.1 s on average without it, and in 9.9 s with it. It was worse in six, and saved no bytes. We dropped it.

**Since then** a relay that is near the chain catches up at the usual priority, and puts off its chores. That [halved the time to catch up](../returns-on-full-machines.md) where other programs take the cores. It does nothing for a fixed share of a core, as in the test.

**Not tried.** In a profile of 125 samples of a relay on 0.09 core, replaying had 31% and desks' handshakes 16%.

The marked test's relay is back when it first gains on a checkpoint, so small changes move that by a minute: in runs of 240 s it took from 88 to 158 s, with no trend.

**Test.** `TestARelayThatIsShortOfCoresIsBackWithinTwentySeconds` is expected to fail. Its simulated relay has 0.15 core at 9,000 rows a second, and is not back within the run's last 58 s. On real processes, play `starve` with a `restart` in `tidelab bench`, at a little under the cores that a ledger node takes to follow.
