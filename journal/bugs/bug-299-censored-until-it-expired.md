# Bug 299: under censorship, a trade's first receipt can be late

**Known issue.** The answer is true, but the trade can have expired by then.

**Found by.** The outside checker's `siege-3000`, on ten cores.

**How it showed.** At `3f2a022d`, with 30 validators, one wait of 759,814 took 10.02 s. That payment was sent while 30% censored, was to give up after 5.8 s, and ended as `expired`.
At `dae06831`, with 18 validators, 43 such waits were late, and the worst took 12.66 s. The bench misses most of these, since it times such a row from its give-up time.

**Cause.** Not traced. Validators took five of the ten cores on average, so bug 77 is not a sure explanation.

In the marked test the cores are full without censors too, and rows wait 7.9 to 10.2 s in six seeds. Censors then cost about one block, which is the least that a faulty proposer can cost. With [fewer messages from clients](bug-77-collapse-on-crowded-machines.md#a-stalls-backlog) its worst wait fell from 13.6 to 11.8 s.

**Tried, and not kept.** We played the marked test with four seeds and three builds. None brought any seed under 10 s, and the two that helped made rows late with no fault, probably by their extra copies.

| Worst waits, s | With censors | With no fault |
|---|---|---|
| As it is | 12.1, 12.0, 11.2, 12.0 | 7.4, 8.6, 8.2, 8.5 |
| A client takes a block for having passed it over, whatever the backlog | 10.8, 10.8, 10.7, 11.9 | 7.7, 10.3, 14.8, 8.0 |
| It gives a relay at most 1 s to replicate, in place of 2 s | 11.4, 10.8, 10.3, 11.1 | 8.5, 8.6, 10.4, 9.2 |
| A quarter of the crowded wait, which a faulty proposer can waste | 12.7, 12.1, 11.1, 14.5 | 8.3, 8.5, 8.0, 8.6 |

The first two builds also had a trial for [bug 94](bug-94-false-ready-and-flat-tables.md), which changed how links are made.

**Partly mended.** Desks now have [a word seconded](../seconders.md#seconding-what-is-on-its-way) after a catch or a slow block, even if it was given before. In six seeds of the marked test the worst waits fell from 11.5 to 13.0 s, to 8.7 to 9.4 s in five and 11.4 s in the sixth. `TestCensorsMakeNoRowLateOnBusyCoresWhoeverProposes` has that one, and is expected to fail. We did not trace it, or play the siege again.

**Test.** In the simulator censors cost 5.3 s on idle cores, and 13.6 s on busy ones: `TestRowsAreOnTimeOnBusyCoresUnderCensorship` passes now, but narrowly, and keeps its mark. Its cause may not be this one. `scripts/promises/play.py siege-3000 DIR --seed 41608` plays it.

Nodes have become cheaper since, and the test's load no longer filled its cores: its worst wait was 9.3 s. So it now weighs a row as 31, not 18, and a row waits 13.1 s.
