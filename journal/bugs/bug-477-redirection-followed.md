# Bug 477: desks and observers followed redirections

**Found by** an independent model-run test of the product from outside.

**How it showed.** Whoever answered at a node's address with 302 or 307 had them call any HTTP address.

**Cause.** The HTTP clients' default.

**Fix.** Desks and observers call nodes through `access.NewCaller`, which follows none. Nor does the TypeScript client's `fetch`.

**Cost.** Nothing.

**Test.** `TestACallerFollowsNoRedirection`.
