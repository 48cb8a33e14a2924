# Bug 1549: a column of remarks swallows a line, or most of an amount

**Open.** Two cases are left, which an independent model-run test of the fix found. With `quantity,amount,remarks`, the line `1,500,1497.50` settles 1 bond for 500.00, since only the column just before the remark is doubted. And dittos in two different columns of remarks swallow a line, since they hold one separator fewer than a row. No fix of these has been tried. A third case, a space after the number, is mended.

**Found by** an independent model-run test of the clients.

**How it showed.** In a typed file, two ditto marks (`"`) as remarks make the second line a part of the first one's remark. And `1,497.50` just before an empty remark pays 1.00. `submit` has status 0, though its totals show it.

**Cause.** The ignored column may hold anything, and a number is doubted only on a line with more fields than the header.

**Fix.** A line is refused if its remark has a line end and a whole row's separators, or could be the rest of the whole number before it.

**Cost.** A remark that is just a number of up to three digits can't follow a whole number in a file with commas.

**Test.** `TestARemarkSwallowsNoLineAndNoPartOfAnAmount`. `TestTwoColumnsOfRemarksSwallowNoLine` is expected to fail.
