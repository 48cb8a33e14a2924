# Bug 671: one member's file delayed every other on links that had been wide

**Found by** an independent model-run test of the fix for [bug 511](bug-511-one-file-on-narrow-links.md).

**How it showed.** One file went through, the links then fell to 5 Mbit/s, and a second file kept others waiting for 11.5 to 20 s.

**Cause.** What the links had once been seen to carry never faded, so there was no second slow start.

**Fix.** That figure halves every 2 s, down to the first allowance, unless new batches bear it out. The same case then took 5.7 and 7.0 s.

**Cost.** Each file after a lull needs two or three cuts to reach full speed. Links that narrow in the middle of a file still get a cut that is too large, since nobody can know of it in time.

**Test.** `TestAFileKeepsNoOtherWaitingOnLinksThatWereWideForAnEarlierOne`
