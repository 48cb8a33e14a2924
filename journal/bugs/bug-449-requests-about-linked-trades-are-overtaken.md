# Bug 449: requests about linked trades are overtaken

An independent model-run test of the gateway found it. A release overtook the hold of a linked trade, and a second side overtook the first one's change to `NPAR`. Both settled.

**Cause.** A request was ordered by its own links, which are empty, and an other side waited only for holds and cancellations.

**Fix.** [The rule of order](../gateway-order.md) follows links and matches as far as they go, for every kind of request.

**Cost.** Such messages may take a block each.

**Test.** `TestAReleaseDoesNotOvertakeTheHoldOfATradeThatIsLinkedThroughAnother`, `TestASecondSideDoesNotOvertakeAModificationOfTheFirst`.
