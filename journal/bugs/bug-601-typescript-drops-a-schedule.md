# Bug 601: TypeScript drops a date or a hold

**Found by.** An independent model-run test of the clients.

**How it showed.** A `schedule` that was a class with getters, or inherited its defaults, was signed as empty, and the bonds moved at once.

**Cause.** The fix of bug 540 copied only an object's own enumerable fields, and did so before any check.

**Fix.** The copy is made by encoding the terms and reading them back, so it has exactly what the encoder sees. Signatures, drafts and a feed's cursor are copied by their fields' names. An inherited field that the kind doesn't have, such as a `FOP`'s cash, is refused like an own one.

**Cost.** Each instruction is encoded and decoded once more, and checked up to twice more. We have not measured that.

**Test.** "terms are signed alike, whatever kind of objects hold them" in `sdk/typescript/test/instruction.test.ts`.
