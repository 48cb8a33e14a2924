# Bug 742: cut-offs were in UTC for ever, and missed summer time

**Found by** a model-run review, by reading. `genesis --dvp-cutoff 16:00` without `--zone` shows it: in July the network closes at 18:00 in Brussels, and nothing could change that but two instructions a year.

**Cause.** A time of day means nothing without its zone, and the commands guessed one.

**Fix.** `genesis` and `set-cutoffs` require the zone. In version 4 a `SET_CUTOFFS` carries that zone's offsets, so the cut-offs of any network can follow any clocks. A zone in which a cut-off would ever leave its date is refused, since the ledger would otherwise move it to the date's edge in silence.

**Weighed.** A change that inherits the last zone would be shorter. But it would have reinterpreted the changes that operators had set years ahead in UTC. So each carries its own, 4.6 KB for a zone with summer time.

Changing when dates begin is [bug 684](bug-684-the-zone-is-fixed.md), and stays open. A dated trade is signed with the instant at which its date begins, so a later start would settle it on the day before.

**Test.** `TestCutOffsOfANetworkInUTCCanFollowSummerTime`, `TestAZoneIsRefusedIfACutOffWouldLeaveItsDate` and `TestCutOffsNeedAZoneAndThenFollowIt`.
