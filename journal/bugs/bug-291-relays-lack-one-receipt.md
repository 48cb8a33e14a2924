# Bug 291: two simulated relays never gave one receipt

**Open.** It was one seed of about 9,000: `tidelab sim --seed 2014046 --changes`, at `dae06831`. For 90 s, two relays answered a question about an `ANNOUNCE_KEY` of height 195 only with "ref has been used; its sender's history has the receipt".

That answer is true. We have not traced why they could give no more, or whether the fault is in the simulator's stand-in for reading a history.

**Test.** `TestEveryRelayGivesTheReceiptOfAnAnnouncedKey`. It depends on that seed's course, so a change of timing can hide the bug.
