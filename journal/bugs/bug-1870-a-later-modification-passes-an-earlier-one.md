# Bug 1870: in a stall, a later `MODIFY` of a trade could run before an earlier one

**Found by** an independent model-run test of a fix of bug 1855, which caused it. No release had it.

**How it showed.** `serve` was given a `MODIFY`, a release, a hold and another `MODIFY` of one trade, seconds apart. The second `MODIFY` ran first, so the first had the last word.

**Cause.** The hold began a new envelope, and whatever followed it joined that.

**Fix.** In both clients, that envelope begins with copies of the trade's earlier instructions, other than holds and releases.

**Test.** `TestModificationsAroundAHoldKeepTheirOrder`, the property of bug 1855, and `instruction.test.ts`.
