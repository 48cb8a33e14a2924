# Bug 1528: a black start leaves 835,000 rows late, and the worst waits 85 s

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** All lost power at 10,000 rows a second, and a million trades fell due in the dark. Stake returned in groups, and a fifth failed again. The backlog took 75 s, where those machines need about 22. No outcome was wrong.

**Cause.** Loading and executing lack cores, as in [bug 1405](bug-1405-a-black-start-is-slow.md). Besides:

- Candidates that lose are executed, and `Store.Revert` goes through the whole agenda to undo each.
- `setBudget` lets the night go ahead of the backlog, so the emergency block beats the backlog's first candidates.
- The first block after a stall is empty, since a relay checks no batch while it catches up.
- `Pool.inTurn` doesn't go by age, so old rows are passed over.

**Tried,** once each, on seven relays with 0.18 core, where 69,000 to 85,000 rows were late. With no budget for the clock during a backlog, 25,000 were, but that needs a protocol version and a floor. Cheap undoing alone gained nothing. Both, with chores put off and dear tickets executed only once ratified, left 12,000. None was taken.

**Tests.** `TestUndoingAnEmptyBlockCostsNoMoreWithALongAgenda` and `TestTheClockYieldsToABacklogOfTransfers` now pass. Bug 1405's `TestABlackStartsBacklogIsGoneWithinTwentySeconds` shows the slow backlog, with no night. No test shows the other three causes, or plays the whole day.
