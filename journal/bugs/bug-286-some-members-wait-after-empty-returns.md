# Bug 286: some members wait after archives fail or return

**Known issue.** No answer was wrong, and nothing was lost.

**Found by.** The outside checker's case `bucket`, in both of its runs: seven validators that share one bucket, 2,500 rows a second, and `refs_kept=2000`. Its cores were over 90% busy.

**How it showed.** After two validators returned on empty disks, some members waited while the chain went on and the others waited 1 to 2 s. At `7b66358c`, with seed 194386, three of 20 members waited up to 16 s.
At `b482526a`, with seed 346753, eight waited up to 40 s, and 11,206 rows were late. Four of the five members with random refs were among those.
It needs no bucket. In `lost-archives`, with seed 297391, only members with random refs were late, by up to 21 s, once two of three archives had been killed. On quiet cores that case had a worst wait of 1.1 s.

**Cause.** Unknown. A desk of random refs must read its history from an archive, and may have chosen one that had just returned. That is a guess, and doesn't explain the other four.

**Test.** Only `scripts/promises/play.py bucket`, which has not been played on quiet cores.
