# Bug 299: under censorship, a trade's first receipt can be late

**Known issue.** The answer is true, but the trade can have expired by then.

**Found by.** The outside checker's `siege-3000`, on ten cores.

**How it showed.** At `3f2a022d`, with 30 validators, one wait of 759,814 took 10.02 s. That payment was sent while 30% censored, was to give up after 5.8 s, and ended as `expired`.
At `dae06831`, with 18 validators, 43 such waits were late, and the worst took 12.66 s. The bench misses most of these, since it times such a row from its give-up time.

**Cause.** Not traced. Validators took five of the ten cores on average, so bug 77 is not a sure explanation.

In the marked test the cores are full without censors too, and rows wait 7.9 to 10.2 s in six seeds. Censors then cost about one block, which is the least that a faulty proposer can cost. With [fewer messages from clients](bug-77-collapse-on-crowded-machines.md#a-stalls-backlog) its worst wait fell from 13.6 to 11.8 s.

**Test.** In the simulator censors cost 5.3 s on idle cores, and 13.6 s on busy ones: `TestRowsAreOnTimeOnBusyCoresUnderCensorship` is expected to fail. Its cause may not be this one. `scripts/promises/play.py siege-3000 DIR --seed 41608` plays it.
