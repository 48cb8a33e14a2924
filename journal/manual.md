# The manual's length

**The problem.** The manual had 33,423 words, by `cat docs/*.md | wc -w`, and the aim was 24,000. Each feature had added its edge cases to a page, so a reader met the exceptions before the rule.

**It then had 29,300, which misses the aim.** A second reader put about 30 lost caveats back, and with the new figures it has 30,000. An editor who wrote none of it (a model) read each page, and checked its commands, flags and names against the programs.

| What went | Where it still stands |
|---|---|
| Exact rules of claims, backlogs, links and amendments | The specification had them already |
| What a command prints, lists or refuses by name | Its `--help`, or its error |
| Definitions of the kinds of node in the glossary, and the list of small packages | The overview, and `layout_test.go` |
| Timings of earlier builds, on five pages | [bucket](bucket.md#timed-through-the-client), [recent-blocks](recent-blocks.md#a-restore-timed), [locks](locks.md#figures), [supervision](supervision.md), [serve](serve.md) and [who-reads](who-reads.md). About 300 words were moved, and not saved |
| The names of the tests of old data | [The promises](../docs/specification/promises.md#old-data) |

The specification grew by 150 words.

**Why we stopped.** The first pass reached 29,150. Comparing it with the old text showed that it had dropped a dozen promises and limits, such as that a made-up ref needs no archive, and how any number of hostile members delays a funded trade. They went back in. So the loss begins about here. Of what is left, 2,800 words are commands and their output, 2,600 the known issues, and 6,100 the pages on founding, changing, recovering and migrating, where a missing sentence can cost a validator its stake.

**What we rejected.** Moving the architecture, the simulator and the known issues out of `docs/` would give 25,600, and spare no reader a word. Denser sentences would count less and read worse.

**What would shorten it.** Fewer mechanisms. Protocol versions 2 and 3, the migration from format 1, and the three ways back from a bad upgrade each need their own paragraphs. So does each open bug.

**What was wrong.** The help of `issue` and `fund` asked for a role from the genesis file, though the operators can appoint one. That of `positions` gave one node's word and 48 s, where it takes credible nodes and up to 132 s. That of `submit` left out `TAKE_OVER`, and that of `register` the need for an `assign`. The architecture named a package that has moved, and a statement's table lacked the `supply` rows.
