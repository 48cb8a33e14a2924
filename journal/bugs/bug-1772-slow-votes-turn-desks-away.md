# Bug 1772: slow votes turn desks away

Found by a model-run study of a crowded day with 440 relays.

**How it showed.** Pairs took 8 to 26 s, of which executing took 1 to 2. Relays refused desks, and blocks carried 3,500 rows a second.

**Cause.** The window was 5 s of work however long a pair took. And any three slow pairs put a ceiling on the busiest member, whether or not its load had made them slow.

**Fix.** [The window stretches with the time that no load explains](../slow-votes.md), and that time earns no ceiling.

**Cost.** While votes are slow a block may take four times as long to execute. The bounds on memory are as they were.

**Tests.** `TestTheWindowStretchesForSlowVotesAndNotForSlowWork` and `TestSlowVotesPutNoCeilingOnTheBusiestMember`.
