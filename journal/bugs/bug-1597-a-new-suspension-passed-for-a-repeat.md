# Bug 1597: a new suspension passed for a repeat

**Found by** an independent model-run test of the fixes of bugs 1460 and 1503.

**How it showed.** An operator had once cosigned another's `suspend --ref S-1`. Its own new `suspend --ref S-1` of that member printed the old receipt, with status 0, and the member stayed active.

**Cause.** The fix of bug 1503 took any operation with the same ref and terms that a key had signed for a repeat. But refs are each member's own.

**Fix.** It is a repeat only if some key uses that ref as its own both times. Otherwise the command sends nothing, and asks for another `--ref`.

**Cost.** A true repeat by former cosigners alone now fails, though it names the first outcome.

**Test.** `TestANewOperationIsNotTakenForOneThatItsSenderHasCosigned`. `TestAnOperatorDoesNotSignAgainWhatItHasCosigned` expected the silent success, and now expects the refusal.
