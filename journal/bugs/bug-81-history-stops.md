# Bug 81: a history stopped for good where a quiet time turned busy

**Found by.** The review of the clients and the API.

**How it showed.** A desk on a line of 4 Mbit/s that caught up over a market's opening was passed no outcome in 100 s.

**Cause.** `History` grew its read to 128 blocks while they were empty, and if that read failed it tried the same read for ever.

**Fix.** After any failure the next read is of one block, and after a timeout it has twice as long.

**Today.** A history comes in pages of bounded size, and a feed goes on where it broke off.

**Test.** `TestAFeedGoesOnWhereItsOnlyNodeBrokeOff`, `TestAnEntryEndsAtItsCountOrItsSize`.
