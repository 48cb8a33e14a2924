# Bug 436: the ledger node of a hung validator stayed healthy

**Found by** an independent model-run test of storage and catching up.

**How it showed.** A minute after its validator was stopped with SIGSTOP, a ledger node answered 200 at `/health`, and called a confirmed transfer unknown.

**Cause.** It repeated its validator's last standing with no time limit.

**Fix.** A validator repeats its standing every second. After 4 s without a notice, its ledger node counts as catching up, and says why. A validator that is cut off takes about as long to notice.

**Cost.** One small message a second on the link.

**Test.** `TestALedgerNodeWhoseValidatorIsSilentSaysNothingOfThePresent`
