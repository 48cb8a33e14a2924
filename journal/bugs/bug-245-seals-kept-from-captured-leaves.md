# Bug 245: nothing becomes final while attackers carry some leaves' votes, and keep back the seals

**Mended later,** by [uplinks by stake](../work-budget.md#the-rules). The rest of this entry is from before that.

**Found by.** A developer's run of new seeds. It is not new: of the seeds 7300401 to 7300448, one shows it, and another one did at `cf174e89`.

**How it showed.** `tidelab sim attacks --validators 40 --stake equal --strategy shadow-chain --seed 7300407` had nothing final for 61 s, until the attack ended. Blocks were ratified on time. A quorum signed every Seal, but no honest node got a certificate of one.

**Cause.** A quorum was 27, and 28 validators were honest. Two of those were leaves whose four uplinks were all attackers. So the relays' appeals brought the anchors only 26 votes, and only the attackers could make a certificate. They made those of Ratify, and no seal.

[The bound on a round](../timers.md#the-bound) assumes that the quorum can do without such leaves. Where it can't, spare uplinks are meant to end the wait. But a leaf took a spare only when one height was long overdue, or went to an emergency block, and here every height ended in time. And a leaf gives up its oldest uplink only at a seal. So the two leaves kept the same uplinks throughout.

**Fix.** In part. A leaf also takes a spare uplink at each new height while over three ratified blocks lack a seal. That seed's longest wait is now 4.6 s, and the longest of the 48 seeds is 5.3 s.

Attackers can still show the seals to just the leaves whose uplinks they are. Those leaves then see a healthy chain, and change an uplink only every 16 intervals. To notice sooner, every leaf would have to keep asking other relays while nothing seems wrong. We have not tried that.

**Cost.** While seals are two pairs of heights late, every leaf makes a handshake at each height, and has up to four more uplinks, as in a stall. It sheds one of them every 16 intervals.

**Test.** `TestLeavesWhoseUplinksKeepBackOnlyTheSealsFindOtherUplinks` shows what is mended. `TestLeavesThatAloneAreShownTheSealsHoldUpNoTransfer` is expected to fail.
