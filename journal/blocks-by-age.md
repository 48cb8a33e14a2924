# Filling blocks by age

**The problem.** In a backlog a block took as much of each bulk lane as of any other. After a black start the first relays to open fill their lanes with the oldest rows, and new batches in short lanes then passed them in every block. At full size one envelope waited 74 s, and a later one of the same member's 13 s. The same blocks filled by age would have had a worst wait of 57 s in place of 85.

| Option | |
|---|---|
| By the time in a dispatch, or the round in a slot (argued) | A member or a batcher can claim to be older, by a minute or by 16 blocks |
| By arrival at the proposer alone (argued) | Faulty relays with one member's key may have six blocks waiting, and would keep all others behind them |
| By member, and each member's by age (argued) | A batch has many members' envelopes. Members already share the window by weight, at the door |
| **Two thirds of the load by arrival, and a third by depth in the lane** | Kept |

Arrival is the proposer's own observation, so the only way to be old is to have waited. Express lanes still go first and whole, so a quiet member waits behind nobody.

**What it gains** is counted and not timed. Four lanes have 32 old batches, 19 others get two new ones each, and a block has room for 35. It took 8 of the old ones, and now takes at least 23: see `TestInABacklogNewLanesPassNoOldOneAndAnOldOneShutsOutNoOther`. So an old lane drains three times as fast. Seven relays on one machine have too few lanes to show it.

**What it costs.** While faulty relays keep old batches waiting, which takes a member's key, an honest bulk lane is sure of only a third of its former part of a block, until its own batches are the oldest. The tests of floods and weights pass as they were. The rule against censorship is unchanged, since it never asked which bulk batches a busy block takes.

**What it leaves.** A row that still waits at its desk has no age here. And a relay that has just opened gets the old batches in no particular order.
