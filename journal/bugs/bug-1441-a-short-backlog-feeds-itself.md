# Bug 1441: a short backlog fed itself, and covered payments were refused

**Found by** an independent model-run test at the limits.

**How it showed.** Four members paid 85,000 times a second, each from an account with a large purchase open. A night of 4 s put the settlement clock behind, and it never caught up. Over a million covered payments ended as `too many open instructions`.

**Cause.** While the clock is behind, such payments await their turn. Blocks brought them faster than the clock's budget carried them out, and relays knew nothing of the clock.

**Fix.** Relays leave them at the desks: see [the rations](../rations.md). In version 5 the room to wait also holds all that can be on its way. `tidewater status` names the member that has the most before a late clock.

**Cost.** A member that has made tens of thousands wait is held to a trickle until the clock has caught up. A network with room is as fast as before.

**What version 4 keeps.** Its room is 131,072 for a member, which is less than a large block. Relays keep to that only while the clock is behind or a night is near. So a backlog that begins without notice can still refuse a member that has more than that on its way.

**Tests.** `TestABacklogWaitsAtTheDesksAndNoCoveredTransferIsRefused` in the simulator, `TestAllRelaysTogetherTakeNoMoreOfAMemberThanItHasRoomToWait`, `TestOnlyThoseWhoseInstructionsWaitAreRationedAndOnlyUntilTheClockHasCaughtUp`, `TestTheRoomToWaitGrowsOnlyInVersion5` and `TestTheStatusNamesAMemberOnlyWhileTheClockIsLate`.
