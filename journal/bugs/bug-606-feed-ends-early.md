# Bug 606: TypeScript's feed ends early on one relay's word

**Found by.** An independent model-run test of the clients.

**How it showed.** A new client's feed lacked a transfer that had just been confirmed, when a mock of its first relay repeated its answers of some seconds before.

**Cause.** Any block of the last few seconds was taken for the newest.

**Fix.** A feed that doesn't follow first asks credible nodes for their newest block, as Go does.

**Cost.** Such a feed starts with up to sixteen calls at a time, and waits up to 10 s for silent nodes if the others are not credible.

**A second try.** An independent model-run test found that the first fix left the feed undecided with one of four relays in reach, though a client is promised to need only one. It now does as Go does: it asks every node, and then goes by the newest block that any has proven. So one honest relay that is up to date still defeats a liar.

**Test.** "one can't end a feed early" in `sdk/typescript/test/credible.test.ts`.
