# Bug 1528: a black start leaves 835,000 rows late, and the worst waits 85 s

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** All lost power at 10,000 rows a second, and a million trades fell due in the dark. Stake returned in groups, and a fifth failed again. The backlog took 75 s, where those machines need about 22. No outcome was wrong.

**Cause.** Loading and executing lack cores, as in [bug 1405](bug-1405-a-black-start-is-slow.md). Besides:

- Candidates that lose are executed, and `Store.Revert` goes through the whole agenda to undo each.
- `setBudget` lets the night go ahead of the backlog, so the emergency block beats the backlog's first candidates.
- The first block after a stall is empty, since a relay checks no batch while it catches up.
- `Pool.inTurn` doesn't go by age, so old rows are passed over.

**Fix, in part.** [The clock yields](../transfers-first.md), [undoing is cheap](../a-long-agenda.md), [losers stop and the first block has rows](../first-blocks.md), [blocks fill by age](../blocks-by-age.md), and [a ledger opens sooner](../opening-a-ledger.md). At full size that halved the backlog's time, and left a fifth of the late rows.

**What is left** is [the pair in which a fifth fails again](../climbs.md#where-the-rough-starts-time-goes-now), and the few transfers that depend on the night, which are bug 666.

**Tests.** `TestUndoingAnEmptyBlockCostsNoMoreWithALongAgenda` and `TestTheClockYieldsToABacklogOfTransfers` pass. Bug 1405's `TestABlackStartsBacklogIsGoneWithinTwentySeconds` is expected to fail, and shows the slow backlog. The second outage has no test of its own: the scenario `rough-start` shows it at full size.
