# Bug 597: an archive that had lost `repaired/` was `healthy`

**Found by** the test that harms every kind of file.

**How it showed.** With a file of `repaired/` deleted in place, an archive was `healthy` until the scrub came to those heights. An archive that began at a checkpoint has all its older blocks there.

**Cause.** Segments are numbered in a row, so a start notices a missing one. Nothing said which files `repaired/` should have.

**Fix.** An archive lists them in `repaired-heights`, and reads the heights of any that has gone before it is healthy.

**Cost.** One more small file, written once for each 256 repaired heights. Older builds ignore it.

**Test.** `TestAHealthyArchiveIsEnoughAloneWhateverFileWasHarmed`
