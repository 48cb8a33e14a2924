# Bug 76: `outlast-canvass` takes over 10 s

**Known issue.** Faulty relays with one member's key can have honest proposers refused, by showing each relay many small batches that no other has. With 30% of stake on a flat table, transfers have then waited 10.5 s. Suspending that member doesn't stop it, but replacing its key does.

**How it showed.** On 40 equal stakes the suite plays seed 0, which took 9.90 s. Seeds 4 and 7 took 10.48 and 10.33 s.

**Cause.** A relay holds every waiting batch against a proposer, but its answer to a canvass lists only a block's worth. A faulty relay may have thousands waiting at each other relay, so no proposer can learn of them all, and each refusal costs an iteration.

**Fix.** None yet. [Rationing by sender](rationing.md) has the design, what was tried, and the steps.

**Test.** `TestMorePrivateBatchesThanAnOfferListsGetNoHonestProposerRefused`
