# Bug 707: an operator's `replace-key` failed at a desk with an observer

**Found by** an independent model-run test of the fix of bug 648, which caused it.

**How it showed.** The command timed out with status 1, and so did `--operator-only`, though relays were listed.

**Cause.** Its first step ends the observer's permit, and its second still passed over the relays.

**Fix.** The second step uses the listed relays.

**Cost.** No observer checks that step's receipt. A desk that lists only its observer must renew the permit, and then give `--operator-only`.

**Test.** `TestReplaceKeyGoesOnWithoutTheObserverWhosePermitItHasEnded`.
