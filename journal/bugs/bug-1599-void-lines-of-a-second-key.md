# Bug 1599: a second key's `VOID` line passes a joint trade

**Found by** an independent model-run test of the fixes of bugs 1460 and 1503.

**How it showed.** `submit` with two keys said `cancelled` of the second key's `VOID` line, though a trade that both had signed under that ref had settled or was open. Release 0.3 has it too.

**Cause.** `noteVoids` had one judge, for the first key. `serve` shares that code.

**Fix.** Each line's sender has a judge, which searches that member's history.

**Test.** `TestAVoidLineIsJudgedForItsOwnSender`.
