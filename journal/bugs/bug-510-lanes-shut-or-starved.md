# Bug 510: one request shut the bulk lanes, and a large envelope starved

**Found by.** An independent model-run test of the core's ordering.

**How it showed.** One request with no dispatches kept another member's file out for a minute. An envelope just under the limit waited beside 40 transfers a second. One dispatch on many envelopes made 11 of 12 relays refuse everyone.

**Cause.** All that was queued counted against the bulk lane. The limit was the room of an empty express lane, which shorter lines always got first. A cut didn't notice a dispatch twice, though the other relays do.

**Fix.** Only what may go in the bulk lane counts against it. After a block interval, an envelope with no other lane goes first, if it leaves a quarter of the credit free. A cut takes each dispatch once.

**Cost.** In such a cut, the others have as little as an eighth of the express credit, and the rest of theirs goes in the bulk lane.

**Test.** `TestEnvelopesWithNoDispatchTakeNoRoomInTheBulkLane`, `TestALargeEnvelopeWithNoDispatchGetsPastLightTraffic`, `TestOneDispatchOnTwoEnvelopesSpoilsNoBatch`.
