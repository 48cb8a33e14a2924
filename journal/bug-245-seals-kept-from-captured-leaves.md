# Bug 245: nothing becomes final while attackers carry some leaves' votes, and keep back the seals

**Known issue.** Attackers with 30% of stake can keep anything from becoming final for as long as they like, if they happen to be all the uplinks of leaves that the honest validators need for a quorum. That took two leaves of 40 equal validators, and happened in 2 of 96 simulated attacks. No answer is wrong. Restart the leaves, which then draw other uplinks.

**Found by.** A developer's run of new seeds. It is not new: of the seeds 7300401 to 7300448, one shows it, and another one did at `cf174e89`.

**How it showed.** `tidelab sim attacks --validators 40 --stake equal --strategy shadow-chain --seed 7300407` had nothing final for 61 s, until the attack ended. Blocks were ratified on time. A quorum signed every Seal, but no honest node got a certificate of one.

**Cause.** A quorum was 27, and 28 validators were honest. Two of those were leaves whose four uplinks were all attackers. So the relays' appeals brought the anchors only 26 votes, and only the attackers could make a certificate. They made those of Ratify, and no seal.

[The bound on a round](../docs/protocol.md#the-bound) assumes that the quorum can do without such leaves. Where it can't, spare uplinks are meant to end the wait. But a leaf takes a spare only when one height is long overdue, or goes to an emergency block, and here every height ended in time. It also gives up its oldest uplink only at a seal. So the two leaves kept the same uplinks throughout.

**Fix.** None yet.

**Test.** `TestLeavesWhoseUplinksKeepBackOnlyTheSealsFindOtherUplinks`, which is expected to fail.
