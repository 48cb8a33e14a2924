# Bug 1549: a column of remarks swallows a line, or most of an amount

**Open.** No fix has been tried yet.

**Found by** an independent model-run test of the clients.

**How it showed.** In a typed file, two ditto marks (`"`) as remarks make the second line a part of the first one's remark. And `1,497.50` just before an empty remark pays 1.00. `submit` has status 0, though its totals show it.

**Cause.** The ignored column may hold anything, and a number is doubted only on a line with more fields than the header.

**A likely fix.** Refuse a remark that holds a whole row, or that could be the rest of the number before it.

**Test.** `TestARemarkSwallowsNoLineAndNoPartOfAnAmount` is expected to fail.
