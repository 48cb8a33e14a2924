# Bug 602: one relay hides outcomes from a user's key in TypeScript

**Found by.** An independent model-run test of the clients.

**How it showed.** With a mock of one relay of four, `client.outcomes` skipped a settled transfer for a user that may read all accounts.

**Cause.** The client took one node's word that a user is limited. Go asked for a third of stake, but made do with one node if no other was in reach.

**Fix.** In both, a page with withheld outcomes counts only once credible nodes have each sent one for that key. A node that is listed as `{ node, validator }` now has that validator's stake, so that a web page behind its own server can reach a third.

**Cost.** A limited user's first page takes several calls. With too few nodes listed, and none in `own`, its feed throws `Undecided`, and its `export` is `unconfirmed`. Which outcomes a truly limited user may not see is still one node's word, as in Go.

**Test.** `TestAUserIsTakenForLimitedOnlyOnTheWordOfCredibleNodes`, and "one can't hide outcomes from a user" and "a user is taken for limited" in `sdk/typescript/test/credible.test.ts`.
