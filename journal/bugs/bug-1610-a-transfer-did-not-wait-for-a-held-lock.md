# Bug 1610: in a backlog, a transfer was refused for lack of the bonds that a held lock was to deliver

**Found by** a model-run reading of the ledger, while mending bug 1450.

**How it showed.** A revocation or a close-out had put a lock on hold, and its `UNLOCK` awaited its turn. A later transfer of those bonds was `short of securities`, where an idle ledger settled it.

**Cause.** What the backlog may bring counted held trades only while a `RELEASE` waited. But a lock can end though it is held.

**Fix.** In protocol version 5 they also count while an `UNLOCK` or a `CANCEL` waits and some lock is held. More transfers may then await their turns. Version 4 keeps the bug.

**Test.** The script `close-outs` of `TestScripts`.
