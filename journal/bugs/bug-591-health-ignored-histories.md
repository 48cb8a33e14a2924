# Bug 591: an archive with holes in its members' histories was `healthy`

**Found by** an independent model-run test of storage and catching up, by reading.

**How it showed.** After a repair, a restart or the loss of a file in `histories/`, `/health` gave 200 while feeds and statements failed.

**Cause.** The histories are made again from the blocks in the background, and health did not ask whether that was done.

**Fix.** A hole counts like an unfinished index of refs. One function, `MayLackHistory`, now says all that health depends on, and the test asks that.

**Cost.** After a restart an archive is `repairing` for about a second longer.

**Test.** `TestAHealthyArchiveIsEnoughAloneWhateverFileWasHarmed`
