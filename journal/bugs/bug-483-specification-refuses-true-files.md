# Bug 483: a verifier that followed the specification refused true files, and TypeScript's overflowed its stack

**Found by** an independent model-run test of the verifiers.

**How it showed.** An outside verifier refused 12 of 159 true files, and could not read a period's statement at all. Deeply nested input threw a `RangeError` in TypeScript.

**Cause.** The specification lacked the names that users added, and the statement's rules. Nothing bounded the nesting.

**Fix.** The specification has both, and TypeScript refuses over 64 levels and an approval's approvals. The page on statements was written from the code, and no second verifier has been built from it.

**Cost.** Nothing.

**Test.** `TestTheSpecificationHasEveryNameOfAProofAndNoneCanBeChanged`, and `sdk/typescript/test/json.test.ts`.
