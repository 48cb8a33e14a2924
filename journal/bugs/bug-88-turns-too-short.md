# Bug 88: full blocks, or a change that was never ready, kept other changes from starting

**Found by.** The review of changes of stake, keys and versions.

**How it showed.** With 85% of stake ready, new keys never came into force while blocks were full. With 95% ready, an upgrade that added a relay never started while another change waited. Each was proposed and withdrawn in turn.

**Cause.** Consensus waits 27 s by the clock for stragglers, afresh at each proposal, and the change's turn ended sooner. A turn was 60 heights, which full blocks hurry to 16 s.
An upgrade's was 12 heights, on the belief that it leaves no stragglers. But new parameters can make new relays.

**Fix.** A turn also lasts 20 block intervals of the chain's time, and an upgrade that changes a parameter gets a full turn. We didn't let the wait run on across proposals, since a new relay needs that time in one piece.

**Cost.** New keys may wait a minute behind an upgrade of parameters that is not ready, where they waited 12 s. Format: a checkpoint with a proposed change has the time at which that was proposed.

**Test.** `TestNewKeysComeIntoForceWhileBlocksAreFull`, `TestAChangeThatIsNotReadyHoldsUpNoUpgrade`
