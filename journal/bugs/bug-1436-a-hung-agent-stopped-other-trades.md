# Bug 1436: an agent that did not answer stopped ordinary trades in a gateway

**Found by** an independent model-run test of the connectors.

**How it showed.** With 700 locks waiting for hashes, a later trade that needed one question of the network got no reply. The gateway was healthy for nine tenths of the time.

**Cause.** A turn tries 256 waiting instructions again, and the locks took all those tries.

**Fix.** Each agent's locks have their own tries, and their own questions. The gateway is unhealthy while a lock has waited for its hashes for over 30 s.

**Test.** `TestAnAgentThatHangsHoldsUpOnlyItsOwnLocks`.
