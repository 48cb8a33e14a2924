# Bug 689: a leaf insists on a full relay as the network starts

**Found by** a test of the simulator, once the fix of bug 663 had shifted its timing.

**How it shows.** With no fault, a relay with 32 places serves 33 leaves. No transfer is late.

**Cause.** One leaf insisted on that relay 1.1 s after the start. A leaf does so if no other uplink is responsive, or if it is called back. We did not find out which.

**Open.** No fix has been tried. Both rules keep votes flowing in an outage.

**Test.** `TestNoRelayIsOverfullWhileAllOthersAnswer` is expected to fail.
