# Bug 684: a network's zone can't change

**Found by** an independent model-run review of the limits that our documents called those of any design.

**How it shows.** A migrated network's dates are in UTC, so its cut-offs are an hour off after the clocks change. The same follows if a zone's law changes.

**Cause.** [We left the zone fixed](../business-day.md). Nothing forces that.

**Fix.** None. It takes a new amendment, of future offsets.

**Test.** None, since no instruction could ask for it.
