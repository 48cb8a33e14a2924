# Bug 1449: a defaulter could keep its close-out from ending its trades

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** A member whose oldest trades were 40,000 locks revoked its key every 2 s after its close-out. Its repo had no ending until it stopped.

**Cause.** A close-out's trades ended in the pass that applies revocations, and each revocation began that pass afresh. A member that revoked several users in a row put off their newer trades' outcomes in the same way.

**Fix.** In protocol version 5 [a close-out has its own review](../close-out-as-a-review.md), and a pass that is under way goes on to its end, and then round once more. Version 4 keeps the bug.

**Tests.** The script `close-outs` of `TestScripts`, and `TestRevokingKeysAgainAndAgainPutsOffNoOutcome`.
