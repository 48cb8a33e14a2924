# Bug 82: TypeScript's `statement` never waited, or outlived its signal

**Found by.** The review of the clients and the API.

**How it showed.** A statement that was asked for just after a receipt threw `the proof is cut short`. And if a node answered `{}`, the call went on for ever after its signal had aborted.

**Cause.** Nodes write the height as the text `"0"`, which is truthy. `pinnedPost` listened for an abort, and so missed one that had happened already.

**Fix.** The height is compared as a number. `pinnedPost` and each loop over pages check the signal before they ask.

**Test.** sdk/typescript/test/client.test.ts, sdk/typescript/test/hostile.test.ts
