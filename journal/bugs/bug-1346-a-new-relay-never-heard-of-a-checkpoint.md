# Bug 1346: a new relay never heard of a checkpoint

**How it showed.** `TestALeafWhoseArchiveIsOnAnotherMachineIsNeverHealthy` failed in four runs of four, half an hour after [bug 1272's fix](bug-1272-a-slow-relay-chases-short-blocks.md). A leaf that became a relay stayed at height 0, so the change of stakes never started. No release had this.

**Cause.** With short blocks, a relay asks for a checkpoint only once a peer has offered one, and offers come with replies. This one had no opening positions, so it could replay nothing. It began before the first checkpoint, and consensus now brought it every block, so it asked for nothing more.

**Fix.** A relay with no ledger keeps asking its peers what they hold.

**Test.** `TestANewRelayHearsOfTheFirstCheckpointThoughConsensusBringsItEveryBlock`.
