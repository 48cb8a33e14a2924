# Bug 1582: the renewal voided another ref, if a ref ended in a space

**Found by** an independent model-run test of the fix for bug 1488.

**How it showed.** A gateway's `BUY-1 ` was cancelled, and a restart undid that. The renewal voided `BUY-1`, and the message settled when it was sent again.

**Cause.** `submit` drops the spaces around a field, so no file could name that ref, as its own or as a target.

**Fix.** The renewal puts any ref that is not plain in quotation marks, and says so in the column `quoted_refs`. We did not have `--exact-refs` keep spaces, or read every leading quotation mark as one: either would give a line of an older file a new ref, and pay it again. The refs that the renewal makes up now also suit a user's key that is limited to a prefix, which no test shows yet.

**Cost.** Files have one more optional column.

**Tests.** `TestADeskThatRenewsAndSendsAllAgainEndsWithTheBooksThatItWouldHaveHad` ("padded refs").
