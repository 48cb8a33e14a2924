# Bug 197: `--postdate` said of a new ref that it was signed before

**Found by.** A review of the fix for [bug 170](bug-170-settled-after-its-give-up.md), which caused it.

**How it showed.** In a test of `transfer --draft --postdate` with a `--give-up` that had passed.

**Cause.** A draft is postdated to its expiry, which was now in the past. The command took any signing time in the past for an earlier run's.

**Fix.** A draft that has expired already is not postdated.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestNoClientLetsATradeSettleAfterItsGiveUpTime`.
