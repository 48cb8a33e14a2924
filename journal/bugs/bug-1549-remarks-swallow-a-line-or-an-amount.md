# Bug 1549: a column of remarks swallows a line, or most of an amount

**Found by** an independent model-run test of the clients.

**How it showed.** In a typed file, two ditto marks (`"`) as remarks make the second line a part of the first one's remark. And `1,497.50` just before an empty remark pays 1.00. `submit` has status 0, though its totals show it.

**Cause.** The ignored column may hold anything, and a number is doubted only on a line with more fields than the header.

**Fix.** A line is refused if a remark could be the text between two dittos, which ends where a field begins. So is a number that makes one number with the next field, in any notation that the reader takes, if a column of remarks follows anywhere.

**A first fix was in part,** as an independent model-run test of it found. It doubted only the column just before the remark, so under `quantity,amount,remarks` the line `1,500,1497.50` settled 1 bond for 500.00. And it counted a whole row's separators, of which dittos in two different columns hold fewer.

**So was a second.** It had its own idea of a number, which left out `1 497,50` and a quantity of `1,500.00`, and it still counted separators. The third began with a property over 20,000 typed files. That also found short lines between dittos, two dittos on one line, and `1500,00` as a quantity.

**And the third.** Words after the number hid the slip, so `1,497.50 EUR` and `1,497.-` were read as 1.00. Now the next field need only begin with the rest of a number. In a remark anything may follow that but the rest of a date. In another column only a space, a dash or a currency may, since an account such as `123/1` often follows a quantity. The property types such words too.

To parse each doubtful line a second time, with the two fields joined, would refuse less. But every reader of a file would then need a pass without effects.

**Cost.** In a file with commas and remarks, a quantity under 1,000 can't come just before a field of three digits, nor a whole amount before one of up to three. That includes a remark such as `2 weeks`. Write the amount with decimals, or put the remarks first. A quantity and an amount such as `1,500.00` are refused only if a number follows, such as a remark of digits. A remark of several lines can't end in a separator, nor in a line end if it has a separator.

**Test.** `TestATypedFileIsReadAsItsAuthorMeantOrRefused`, `TestARemarkSwallowsNoLineAndNoPartOfAnAmount`, `TestTwoColumnsOfRemarksSwallowNoLine`, `TestNoAmountIsCutAtItsCommaBecauseWordsFollowIt`, `TestAFieldThatOnlyBeginsWithDigitsIsNotTakenForTheRestOfANumber` and `TestNoNumberWithACommaShiftsALineIntoItsRemark`.
