# Bug 502: a feed ended with its token, and one slip got a whole envelope rejected

**Found by.** An independent model-run test of the clients.

**How it showed.** TypeScript's feed at one node threw after 301 s. An `ADD_USER` with a daily limit below its single one got 100 transfers beside it rejected.

**Cause.** The end of a stream with its token counted as a refusal of the key, in Go too. And TypeScript left some checks to the nodes, which reject an envelope whole.

**Fix.** Only a stream that has given no page can refuse a key. TypeScript checks rights as Go does, and if nodes still call an envelope malformed, it seals each of its instructions alone.

**Cost.** One more call to learn that a key is revoked.

**Test.** "a feed outlives its token" and "rights that don't go together are not signed", in `sdk/typescript/test`.
