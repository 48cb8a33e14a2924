# Bug 1505: `build admit` takes an approval that is void

**Found by** an independent model-run test of upgrades, and one of access.

**How it shows.** An operator voids its urgent draft. `build admit` still takes it, and the build then vouches for results.

**Cause.** `Epoch.ApprovalOf` checks only the signatures and the serial.

**Fix.** `amendments.CheckStanding` says whether an operator's word counts, for amendments, restarts and builds, and `checkApproval` adds a draft's expiry and voids. A ledger node asks that of its admitted approval as it opens and after each final block, and tells its validator when the answer changes. `build admit` and `build check` ask the ledger node. If none answers, as may be in a stall, `build admit` checks only the draft's age, and says so.

An approval that another amendment has overtaken still counts for its day. To end it would stop the chain whenever the operators sent something else first.

**Cost.** If all relays run an admitted build, the chain stops when the approval ends: a day after it was drafted, unless the operators have submitted it or approved the build again. Each relay's status and log give that time. A relay of release 0.3 still keeps an approval until the next list of builds.

**Test.** `TestNoBuildIsAdmittedOnAnApprovalThatIsVoid`, `TestAnAdmittedBuildStopsVouchingOnceItsDraftIsVoid`, `TestAnAdmittedApprovalCountsOnlyWhileTheLedgerWouldTakeIt`.
