# Bug 1472: the manual's Python program crashed for good at an open trade

**Found by** an independent model-run test of a custodian's week.

**How it showed.** Every run stopped at the first event that was a step. It also ended well after a line whose ref was used.

**Cause.** It read `outcome`, where an open receipt has `step`. No document said so.

**Fix.** It books either, and fails with a list of the lines that are in no event. The manual and the OpenAPI file describe `step`.

**Cost.** None.

**Test.** `TestThePythonProgramBooksOpenTradesAndReportsARefThatIsUsed`.
