# Bug 148: after a stall over a day's end, objections left no poll to bear out a jump

**Found by.** A tester of the fix for bug 112.

**How it showed.** Seven validators were down over a day's end. Four booted, and three had been paused and had their clocks put right. All stake was connected and every clock was right, but nothing was confirmed for five minutes, until the three gave up their doubt. A longer pause would have cost its own length again. No answer was wrong.

**Cause.** Since a fix for [bug 112](bug-112-a-poll-outvoted-right-clocks.md), a pollster objects when the tip is of a day that had ended when it was ratified. After such a stall every tip looks so: first the one that a validator restarts on, and then each emergency block, which takes its parent's time.
A pollster had one poll a turn, and an objection threw the waiting queries away. An objection bears out no jump, so the paused validators went on refusing the new day's blocks as ahead, and only emergency blocks were made.

**Fix.** A pollster may [take one poll of each kind](../../docs/specification/protocol.md#polling-the-clocks) in its turn, so an objection, right or wrong, keeps no query from its answer. Answering first would not do, since liars could then keep a query waiting to prevent objections.
A pollster that doubts a jump of its own now answers too, with its machine's time.

**Cost.** Up to six polls for a block of transfers, where there were three, if clocks are wrong or pollsters are faulty. After a stall over a day's end, pollsters still object needlessly until a block has a proposer. No format or signing rule changes.

**Test.** `TestPollstersThatObjectStillBearOutAJump`.
