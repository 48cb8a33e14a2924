# Bug 458: cash leaves another account

An independent model-run test of the gateway found it. A purchase named the cash account CLIENT, which shared HOUSE's cash. HOUSE was debited, and the confirmation said CLIENT.

**Cause.** The check went by the flag `--shares-cash`, and the confirmation copied the message.

**Fix.** `ListPositions` gives an account's cash account, and the gateway asks credible nodes. The member's history has that too, but all of it would have to be read, from an archive. A confirmation goes by its receipt, since the member may share the cash between the message and the match.

**Cost.** A question in each block for each account whose messages name a cash account. Such messages wait until the nodes have been upgraded.

**Test.** `TestTheLedgerSaysInWhichAccountTheCashMoves`, and on real nodes `TestTheTutorialsDayInISO20022`.
