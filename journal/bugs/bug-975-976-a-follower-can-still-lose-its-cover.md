# Bugs 975 and 976: a follower could still lose its cover

**Found by** a model-run review of [bug 865](bug-865-a-follower-lost-its-cover.md)'s fix. Protocol version 3 settles both cases by priority.

- **975.** Ten `top` deliveries of 9 bonds come `after` one trade, which leaves 90. A `normal` one of 18 falls due with it, and takes the place of the last two. A run looks at only eight followers of a ref.
- **976.** An account has EUR 1,000. After a leader comes a `top` sale for 500, and after that a `top` payment of 1,500. A `normal` payment of 900 settles in its place. A follower enters a run without its credits, so the payment looks hopeless.

Two more of the kind showed while we mended them. A queued senior that a follower would fund was overlooked too. And a junior could never be dropped if any ready follower came after it.

| Option, by argument | Against it |
|---|---|
| List all followers with their leader | A million behind a leader that stays short are listed in every cycle |
| List all that come after the decided set | A member settles one link of a long chain in each cycle, and has the rest listed |
| Book a position's juniors only after the drain | It takes the same listing to know the positions. And the drain would break up the circles that were held back |
| Decide everything again with more followers | One chain would double a night |
| **Rehearse the drain on the decided set, and list only behind what settles there** | Chosen |

**Fix.** The first decision knows no followers. The run then adds those of its set, and a second, cheap decision goes through the drain by precedence, dropping the juniors that are in the way. What the drain credits is counted apart, so the set never depends on it. If a unit that settles there has followers which are not listed, the run adds them and rehearses again.
So that a chain doesn't take a round for each link, a round also guesses at further followers: 4,096, the run's size, and eight for each trade that has settled so. Guesses never change the result. The plain ledger lists every follower at once, and agrees.

**What remains.** A follower doesn't net with others, and a junior stays if a trade of the follower's rank or above depends on it. As in the last check, a member has only so many steps for trials that fail.
A member that makes the rehearsal expect a follower which the real drain then leaves short, by a rival of the same rank outside a partial run, can have the chain behind that listed in vain. It must settle a link for each time.

**Tests.** `TestANinthFollowerKeepsItsCover`, `TestAFollowerKeepsItsCoverIfAnEarlierOneBringsTheRest`, `TestTheEndOfALongChainKeepsItsCover`, `TestFollowersBehindAShortTradeCostARunNothing`, and random problems in `netting/followers_test.go`.
