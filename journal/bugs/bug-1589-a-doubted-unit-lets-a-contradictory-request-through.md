# Bug 1589: a doubted unit let a contradictory request through

**Found by** an independent model-run test of the fix of [bug 1545](bug-1545-holdings-are-stated-in-a-bonds-old-unit.md), which caused it.

**How it showed.** A sale of 100 had been unmatched for 65 s when another member instructed it with another ISIN. The near miss's status gave `Unit` though the nodes were healthy, and then a cancellation for 999 cancelled the sale. A hold for 999 was carried out if the nodes paused for 2 s.

**Cause.** A request's face amount was not compared while the unit was doubted, and a near miss doubted an old unit without asking the nodes.

**Fix.** Doubt now affects only replies. A request is compared by the unit that was last read, and that is read again if they disagree. If none has been read since the start, a release, a modification or a cancellation with a face amount waits for it, or is refused if a hold is behind it. The unit of a near miss is learnt before its allegement is noted.

**Cost.** A hold that gives its face amount by a unit that has just changed is refused if the nodes are too slow to say so, and is told to come again. Each allegement is looked up twice. If the nodes have not given the unit since the gateway started, see [bug 1920](bug-1920-a-holds-face-amount-went-unchecked.md).

**Tests.** `TestAContradictoryFaceAmountIsRefusedWhateverIsKnownOfTheUnit`, `TestAReleaseWithAFaceAmountWaitsForAUnitThatWasNeverRead` and `TestANearMissInAnotherBondIsAdvisedWithTheFaceAmount`.
