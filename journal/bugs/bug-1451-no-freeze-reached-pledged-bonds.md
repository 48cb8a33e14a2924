# Bug 1451: no freeze reached an account's pledged bonds

**Found by** an independent model-run test of access rights.

**How it showed.** A taker took the bonds that a frozen account had pledged. No instruction can freeze a pledge account itself.

**Cause.** An `END_PLEDGE` was judged by the pledge account, where a lock is judged by the account that its bonds came from.

**Fix.** In protocol version 5 it is judged by both. A suspension or a close-out still leaves the taker free. Version 4 keeps the bug.

**Test.** The script `default` of `TestScripts`.
