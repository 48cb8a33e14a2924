# Bug 119: a circle was not netted once its suspended member was back

**Found by.** A tester of the core, on real processes.

**How it showed.** A circle became possible while one of its members was suspended. After the `REINSTATE` it waited until some other position was credited.

**Cause.** Sweeps stopped while no position changed, though netting had left the circle out for another reason.

**Fix.** Sweeps go on while netting leaves out any candidate, whatever the reason.

Run again on four real validators, the circle settled after the `REINSTATE`, without another credit.

**Cost.** A quiet ledger with such a trade goes on sweeping, at the usual pace of a twentieth of a core at most.

**Test.** `TestACircleIsNettedOnceItsSuspendedMemberIsBack`
