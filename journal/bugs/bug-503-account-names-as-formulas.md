# Bug 503: account names were written as formulas

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `statement` and `export` wrote the account `=1+1` bare.

**Cause.** Two of three kinds of row lacked `harmless`.

**Fix.** All have it.

**Cost.** Such a name is in quotes in CSV, as a ref is.

**Test.** `TestAnAccountsNameIsNoFormula`.
