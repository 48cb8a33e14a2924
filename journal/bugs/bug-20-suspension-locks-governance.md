# Bug 20: a suspension during a change of operators locked governance for ever

**Found by.** The review of the ledger's rules.

**How it showed.** A new list of operators waited, and the present operators suspended two of its members. The list came into force with fewer operators in good standing than its threshold, so nobody could be reinstated.

**Cause.** The list's members were checked only when the amendment was accepted, and a suspension only against the operators in force.

**Fix.** A `SUSPEND` retracts every waiting list that names its subject. Once a change has started there is no way back, so a `SUSPEND` that would leave the next operators below their threshold is `not permitted`.

**Cost.** Such a list must be signed again. For the few blocks of a started change, an operator that the next epoch can't spare can't be suspended.

**Test.** `TestASuspensionLeavesEnoughOfTheNextOperators`, `TestApprovalsAgreeWithTheNaiveLedger`
