# Bug 1599: a second key's `VOID` line passes a joint trade

**Open.** No fix has been tried. Release 0.3 has it too.

**Found by** an independent model-run test of the fixes of bugs 1460 and 1503.

**How it shows.** `submit` with two keys says `cancelled` of the second key's `VOID` line, though a trade that both have signed under that ref has settled or is open.

**Cause.** `noteVoids` has one judge, for the first key. It needs one for each line's sender. By reading, `serve` with several keys shares it.

**Test.** `TestAVoidLineIsJudgedForItsOwnSender` is expected to fail.
