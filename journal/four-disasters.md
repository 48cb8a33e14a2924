# Chains of rows, and four disasters

**The problem.** The harder target speaks of steps that each wait for the last, and of failures that come on top of others. The bench could
only send a row at a fixed time. Its report didn't say when a table was mended, or how long after a restart a night had ended. The simulator
refused any workload with a validator that had no stake, since it waited for all to vote.

## A row on another's receipt

The column is `after_row`. A ref would have been easier to read, but rows may share a ref, and `results.csv` already names rows by number.

**Whose wait?** If a following row's wait ran from its `at_ms`, the sixth row of a healthy chain would be late. So the audit and the report
first give each such row the time of the answer that released it, and then judge it like any other. That time comes from the other row's
answer, not from `sent_ms`, so a slow desk still counts against the system. A row that was never released is not blamed: the row before it is.
The run's end goes by the file's times, so slow chains can't put it off.

**Which machine?** The machines of a run don't talk to each other. Three ways were weighed, and only the last was built:

| | Against it |
|---|---|
| All rows of a chain have one sender | A real chain passes a bond from member to member |
| Deal members out so that each chain's are on one machine | A few hundred chains link all members, and one machine would send everything |
| A chain stays on the machine of its first row | There, another member's client may send a step. Every desk of the bench has every key already |

## The scenarios

Each chain passes one lot through new accounts, with `expected` set, so a row that went too soon would be short and fail the audit.
The lost region gives stakes to standbys, because a change of stakes waits without limit for its new relays, and a plain removal might promote few.
If that table is not in force after 60 s, the second drop leaves no quorum. **The audit then excuses the rows, so read `in_force_after_ms`, and not only `late`.**

One run each on 12 validators with Zipf stakes (and one standby), at 0.5% of the rates with 2 s blocks. All four shared four cores of a crowded
machine, so they show only that each is played and judged. None had a wrong outcome or a late row.

| | |
|---|---|
| `overlap` | Chains of two took 3.8 s at the median, and of six 12.3 s |
| `breach` | The new version voted jointly from 126.5 s to 130.6 s, so the drop at 128 s fell within the change |
| `lost-region` | The table was in force 12.6 s after the request |
| `black-start` | The backlog was gone 4.0 s after the restart, and the night had ended after 3.5 s |

What these runs showed besides:

- A step takes a whole block interval, so six take 12 s with 2 s blocks even when nothing is wrong. The target needs shorter blocks.
- In the breach the new keys were requested at 25 s, but voted only from 50.5 s, after their validators had been restored.
- The drop in the breach is at a fixed time. With other block intervals, check in `changes` that it still meets the change.
- The simulator judged lateness by the first table alone, which would have excused every row after the lost region's second drop. It now follows the handovers.
- In the simulator, with 200 validators, the breach's 85 new keys needed six changes, of which the last came 59 s after the request. With 2,000
  validators that would run into the upgrade. It has not been played at that size.
