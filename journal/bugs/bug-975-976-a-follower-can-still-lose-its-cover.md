# Bugs 975 and 976: a follower can still lose its cover

**Known issues.** Found by a model-run review of [bug 865](bug-865-a-follower-lost-its-cover.md)'s fix. Protocol version 3 settles both cases by priority.

- **975.** Ten `top` deliveries of 9 bonds come `after` one trade, which leaves 90. A `normal` one of 18 falls due with it, and takes the place of the last two. A run looks at only eight followers of a ref.
- **976.** An account has EUR 1,000. After a leader comes a `top` sale for 500, and after that a `top` payment of 1,500. A `normal` payment of 900 settles in its place. A follower enters a run without its credits, so the payment looks hopeless.

**Not mended.** Without a bound, one member could have all its parked trades listed in every cycle, behind a leader that stays short. If followers kept their credits, booked trades could come to depend on those. One cure for both might be to book a position's juniors only after the drain, if a follower of the set debits it.

**Tests.** `TestANinthFollowerKeepsItsCover` and `TestAFollowerKeepsItsCoverIfAnEarlierOneBringsTheRest`, which are expected to fail.
