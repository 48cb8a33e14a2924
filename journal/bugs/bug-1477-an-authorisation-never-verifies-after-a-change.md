# Bug 1477: no earlier authorisation verifies after a change of stakes or keys

**Open.** It is mended unless another member has signed with a key that came in under a retired table.

**Found by** an independent model-run test of upgrades.

**How it showed.** After one `rotate-keys`, `verify` has status 4 for the authorisation of every earlier instruction. To ask again gives the same proof.

**Cause.** A node always joins the block's own finality to an authorisation, and the client doesn't prove it anew, as it does a receipt.

**Fix.** A node proves by the caller's history each receipt in an authorisation that is the caller's and whose table has retired: the instruction's, its keys' and its approvals'. The Go client also refuses one by a retired table that the caller's history doesn't have.

**What is left.** The receipt that brought in a counterparty's key, or one of its approvals, is only in that member's history. A proof by that would tell the caller how many outcomes the counterparty has had, so such a part keeps its own block's proof, and `verify` still warns. The cure is for the state to commit to members' keys. The TypeScript client doesn't yet check an old proof against the history.

**Test.** `TestAnAuthorisationIsProvenByTheTableInForce`. `TestACounterpartysKeyIsProvenByTheTableInForce` is expected to fail.
