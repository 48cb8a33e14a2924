# Bug 1060: a listing changed a request that a slow call could still read

**Found by** the race detector, in a gateway on a crowded machine.

**Cause.** `Assets`, `Members` and `Users` go on to the next page once enough nodes agree. A call to a further node shared the variable that names the page. Its answer was thrown away, so no list was wrong.

**Fix.** Each page has its own request.

**Test.** `TestAGatewayReplaysWhatItMissedAndIsUnhealthyOnceItsKeyIsReplaced` showed it once, under `-race`. We found no test that always does: 3,000 listings from seven nodes did not.
