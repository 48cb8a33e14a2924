# Bug 684: a network's zone can't change

**Found by** an independent model-run review of the limits that our documents called those of any design.

**How it shows.** A migrated network's dates are in UTC, so its cut-offs are an hour off after the clocks change. The same follows if a zone's law changes.

**Cause.** [We left the zone fixed](../business-day.md). Nothing forces that.

**Tried.** New cut-offs, an hour earlier, move the day's close. They can't move its start, so the network opens an hour late. A fix takes a new amendment, of future offsets, which validators and every verifier of a receipt's date would have to follow. We have not built that.

**Test.** `TestTheBusinessDayCanFollowClocksThatGoForward` is that attempt, and is expected to fail.
