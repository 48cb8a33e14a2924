# Bug 605: TypeScript with `readers` never reports a used ref

**Found by.** An independent model-run test of the clients.

**How it showed.** `submit` of other terms under a settled ref was undecided, and after its expiry `NotCarriedOut`, which invites a second delivery.

**Cause.** Only a signing key counted as the sender's, so a desk with its own reader was treated as a cosigner, who can't see other uses of the ref.

**Fix.** Any key of the sender's member looks the ref up as the sender.

**Cost.** None.

**Test.** "the sender's reader learns that other terms have used a ref" in `sdk/typescript/test/credible.test.ts`.
