# Bug 76: `outlast-canvass` takes over 10 s

**Known issue.** Faulty relays with one member's key can have honest proposers refused, by showing each relay many small batches that no other has. With 30% of stake on a flat table, transfers have then waited 11.6 s. Suspending that member doesn't stop it, but replacing its key does.

**How it showed.** On 40 equal stakes the suite plays seed 0, which took 9.90 s. Seeds 4 and 7 took 10.48 and 10.33 s. Any change sends a seed another way, and seed 3 has since taken 11.55 s.

**Cause.** A relay holds every waiting batch against a proposer, but its answer to a canvass lists only a block's worth. A faulty relay may have thousands waiting at each other relay, so no proposer can learn of them all, and each refusal costs an iteration.

**Fix.** None yet. Insisting on only a block's worth of batches, taken from each sender in turn, brought the worst of four seeds from 11.6 s to 9.2 s. We left that out, since it would let a censor with no key hold honest batchers back.
If a block owed each batcher only its share, a proposer could learn all that it owes from one block's worth of offers. [Rationing by sender](rationing.md#what-a-block-owes) has the design.

**Test.** `TestMorePrivateBatchesThanAnOfferListsGetNoHonestProposerRefused`
