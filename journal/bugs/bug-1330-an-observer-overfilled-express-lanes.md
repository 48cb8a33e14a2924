# Bug 1330: an observer overfilled a few express lanes

**Found by** the trial `observed-outage` of `make faults`. Rows waited 14 s before any fault, on cores that were half idle, and 22% missed a block. No answer was wrong.

**Cause.** An observer can dispatch only its own member's envelopes, and in that trial two observers serve 180 members. So nearly all rows had only the [express lanes](../lanes.md), each of which holds about 500 for a block. But the client gave a relay 1,200 before it turned to another, as suits a bulk lane. A relay takes the shortest lines first, so the largest envelopes waited there for block after block. A trace of the observers' clients showed relays refusing at 700 to 900 rows, while others in the pool had none. Any client that sends much without a key had the same fault.

**Fix.** An instruction with no dispatcher counts eight times in its relay's burden. We tried no other weight. A client with a key is as it was.

These are the trial's first 20 s with no fault, in turn, on a busy machine. Without observers, 7 to 12% of rows miss a block there.

| | Missed a block | p99 | Worst |
|---|---|---|---|
| Mended | 9.3% | 3.45 s | 3.90 s |
| `4a8d3308` | 17.6% | 4.57 s | 6.82 s |
| Mended | 9.5% | 3.35 s | 4.69 s |

**Cost.** More relays make batches, and each took about a tenth more processor time in those runs. The express lanes together still bound what can be sent without a key: see [bug 683](bug-683-large-envelopes-need-a-dispatch.md).

**Test.** `TestOnlyWhatHasNoDispatcherIsSpreadToFitTheExpressLanes`.
