# Bug 647: a ref that a spreadsheet has respelt pays again

**Found by** reading the manual, which only warned of it.

**How it showed.** A file with the ref `0042` was submitted, saved by a spreadsheet, and submitted again. `42` settled too.

**Cause.** Refs are compared byte for byte, as they must be.

**Fix.** If a file has refs that are numbers, `submit` first reads the member's recent history. It sends nothing if a new line has the kind, accounts and figures of an instruction under another spelling of its number. To refuse such refs outright would have stopped desks that never open a spreadsheet, and to look up every spelling would have made each of their files need an archive.

**What is left.** It looks at the last 65,536 outcomes that nodes give in 5 s, the newest first, and only warns if the key can't read those. It doesn't know a ref that was turned into a date, or that lost digits beyond the fifteenth.

**Cost.** Up to about 10 MB of reading, and 5 s, for such a file. At first there was no such bound, and an independent model-run test showed that a slow line or a paused archive kept the file from being sent. Then one read from a paused archive used up the 5 s, so each read now gets half of what is left.

**Test.** `TestAFileWhoseRefsWereRespeltIsNotPaidAgain`. `TestARefThatLostItsLastDigitsIsNotPaidAgain` is expected to fail. The bound of 5 s has no test.
