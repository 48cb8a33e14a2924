# Bug 1595: a restart from a backup approves a dropped relay again

**How it showed.** An independent model-run test of the fixes to restarts took a backup while a `set-relays` waited. That took effect, and a later one withdrew a validator's approval. After a restart from the backup the first was made again, and the validator read new transfers.

**The cause.** There are two. The relays had changed and changed back, so the draft carried no handovers, and with them no serial. And since the fix of [bug 1566](bug-1566-a-restart-drops-a-waiting-set-operators.md) the serial is carried only up to the first list of operators, so all that waited behind that is made again, stakes too.

**The fix.** A draft carries the later handovers if they set the relays, or set stakes that they or the restart itself set again. And the new table notes the last carried serial apart, as `CarriedSerial`. Stakes and relays up to that are replays, while a list of operators still goes by the lower serial.

**A first fix was in part.** It looked into the handovers only for relays, and left the second cause. A later model-run test then brought back a retired validator. To look only for a stake of 0 would have left a raise that was taken back, which can make a relay too. To undo the fix of bug 1566 would let a removed operator rule again.

A second left out the restart's own `--stake` and `--retire-absent`, so one waiting `set-stake` brought back a validator that the restart had retired.

An amendment that waited at the base, and that no known handover had made, was still made over the restart's own stakes. No handover is there to carry its serial. So from protocol version 5 the ledger withdraws, in the restart's first block, each waiting amendment that sets a stake which the restart sets. A draft lists a validator that `--stake` names even if its stake stays as it is. A serial in the signed terms would have served version 4 too, but needs new bytes in the reports, the restart and both verifiers, and would drop every waiting amendment of stakes and relays. Version 4 keeps this case, and its draft says so.

**The cost.** An amendment is withdrawn whole, with whatever else it set. More restarts carry handovers, and release 0.3 can't read those. For that reason the new field needs no protocol version: no released build has made such a table, and any other has the same bytes as before.

`TestARestartDoesNotApproveADroppedRelayAgain`, `TestARestartDoesNotApproveADroppedRelayAgainBehindAListOfOperators`, `TestARestartSetsNoStakeAgainOverALaterOne`, `TestARestartsOwnStakesStandAgainstAnyThatWereSetSinceItsBase` and `TestARestartsOwnStakesStandAgainstAnAmendmentThatWasNeverMade`.
