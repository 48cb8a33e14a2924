# Bug 1454: a link after a settled trade is refused if it comes 10 s late

**Open.** A model-run review of the known issues found that this is no limit of every design.

**How it shows.** A trade that is to come `after` another ends as `the linked instruction is not open`, if that one settled over 10 s earlier. An outage between the two is enough. Nothing moves, and the trade settles under a new ref without the link.

**Cause.** The ledger remembers that a ref was used, but remembers for only 10 s that it settled: see `trades/recent.go`.

**Why it is not mended.** To remember for a day would take 16 bytes for each transfer in every checkpoint, and only move the edge. The link could carry its trade's receipt instead, but that is a new signed field, and a desk that sends both at once has no receipt yet. To forget by count, as refs are, would outlast any outage, but a flood would still reach the edge, and a backlog would decide where. We have built none of these.

**Test.** `TestATradeMayComeAfterOneThatSettledLongAgo` is expected to fail.
