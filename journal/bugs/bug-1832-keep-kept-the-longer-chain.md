# Bug 1832: `--keep` kept the longer chain, if its relay had stopped before the fork

**How it showed.** It was a lead of an independent model-run test of recovery, which a test of the draft has borne out.

**The cause.** The base only had to descend from that relay's ledger, as both chains did. The operators were not told that their choice had chosen nothing.

**The fix.** After a fork, the draft refuses unless that file shows a block which only the kept chain has. It costs nothing.

`TestKeepMustNameARelayThatIsOnOnlyOneChain`.
