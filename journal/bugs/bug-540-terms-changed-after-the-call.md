# Bug 540: the clients signed terms that were changed after the call

**Found by.** An independent model-run test of the clients.

**How it showed.** A TypeScript loop used one `securities` object for 1, 10 and 5,000 bonds, and 15,000 moved.

**Cause.** The client copied only the top level, and signed later. So did Go's, for the few terms behind pointers, such as a user's rights.

**Fix.** Both copy all of an instruction at the call.

**Cost.** None.

**Test.** `TestTermsCountAsTheyWereAtTheCall`, and "terms count as they were at the call" in `sdk/typescript/test`.
