# Bug 494: statements blamed the wrong firm

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** When a taker held its `take`, both were told that the owner did. A row with nobody at fault said `us`. A closing leg had its opening leg's give-up time.

**Cause.** `trades` and statements each turned sides into members by the accounts, but a pledge's sides go by its sender. In a map, the key for no side collided with the member's.

**Fix.** `statement.AsItSettles` gives the present leg, and `statement.Awaited` the members, for both. A statement's file is verified by drawing it again, so files with the old faults would have failed. `verify` also tries the old rows, and then warns.

**Cost.** A trade between two accounts of one member is always `us`.

**Test.** `TestARowBlamesWhoeverIsAwaited`, `TestAClosingLegNeverGivesUp`, `TestATakersHoldIsTheTakersToRelease`.
