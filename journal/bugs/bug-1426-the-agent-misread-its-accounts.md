# Bug 1426: the agent misread its file of accounts

**Found by** an independent model-run test of a custodian's week.

**How it showed.** With the heading `Account No` it paid to no account. It paid to `3704004405320` from a file that was cut short, and to `3.704E+17` from a spreadsheet.

**Cause.** It read the file without the checks that other files of people have, and checked only the length of an account.

**Fix.** It refuses an unknown column, a last line with no end, a number that a spreadsheet has rewritten, and an IBAN with wrong check digits. A file with no last line end now needs one, since a name that is cut short can be another name.

**Test.** `TestTheAgentRefusesAccountsThatMayNotBeThoseMeant`.
