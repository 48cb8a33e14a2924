# Bug 288: netting held a whole window back for a claim that could not settle

**How it showed.** On a tight day of mixed priorities, a window put off 28,389 trades and settled none, however often it was netted. Those that didn't wait were then refused. We had taken that day's 41% of value for its limit.

**Cause.** A claim for a part shrinks by what earlier claims keep, perhaps to nothing. If its search ran out of steps, it then counted as covered even once those claims had been dropped, and its rivals were put off.

**Fix.** It is covered only if the position, with what claims still keep there, has all that it first asked for. The day now settles 90.6%.

**Test.** `TestAClaimThatCountsOnADroppedOneHoldsNothingBack`, and the floor of `BenchmarkDay/100000-mixed`.
