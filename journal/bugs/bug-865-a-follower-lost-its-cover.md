# Bug 865: a junior took the cover of a trade that came after another

**Found by** a model-run review of protocol version 4, before its release.

**How it showed.** An account holds 100 bonds. A `top` delivery of 10, a `top` one of 90 that comes `after` it, and a `normal` one of 90 fall due together. Version 3 settled the two `top` ones. Version 4 settled the `normal` one, and the follower failed.

**Cause.** Version 3 drained `top` and `high` before it netted, and told followers meanwhile. A run tells them only once its whole set is booked, and knew nothing of them.

| Option | Against it |
|---|---|
| Settle followers in the run | A leader could then be paid for by its follower, and slices would need an order |
| Keep a follower's cover whenever its leader is in the run | A leader that is short for good would block circles for good |
| Tie the two by a token, as the search does a group | Neither could settle in parts |
| Decide again once the set is known to have a leader | One link would double a night's decision, and the second set may lack the leader |

**Fix.** A run lists its units' followers. After the passes, a last check gives those whose leaders settle the cover that their juniors have taken, and never drops a leader. The follower then settles in the drain, as before.
We first listed them together with their leaders. In a partial run that step can't pause, and by our count members could have made it take seconds.

**What remains.** A rehearsal of the drain has since replaced that check, for bugs [975 and 976](bug-975-976-a-follower-can-still-lose-its-cover.md). A follower doesn't net with others, and a junior stays if a trade of the follower's rank or above depends on it.

**Test.** `TestARunLeavesItsCoverToASeniorThatComesAfterOneOfItsTrades`, and the random days of the plain ledger.
