# Bug 1815: `suspend`, `retract` and `user revoke` dropped amendments in silence

**Found by** a model-run reading of the fix of bug 1508.

**How it showed.** After `suspend`, a waiting list of operators that named the member was gone, and nothing said so. `user revoke` of a member's own key also strikes its approvals, and `retract` takes along what was built on the amendment.

**Cause.** Only the commands that change an operator's key looked at what waits.

**Fix.** These may be urgent, so they never refuse, and send without waiting for a look. They read what waits while the instruction is on its way, and again once it has settled, and name what is gone. So they need no copy of the ledger's rules. If the first look comes too late, as for a repeated command, they say that they can't tell. `cosign --submit` does the same.

**Cost.** Such a command may end up to 5 s after it has printed its receipt. A line of a file for `submit` still names nothing.

**Test.** `TestAnUrgentCommandNamesWhatItHasDropped`.
