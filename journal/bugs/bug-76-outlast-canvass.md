# Bug 76: `outlast-canvass` takes over 10 s

**Found by.** The review of the limits that our documents admitted.

**How it showed.** On 40 equal stakes the suite plays seed 0, which took 9.90 s. Seeds 4 and 7 took 10.48 and 10.33 s. Any change sends a seed another way, and seed 3 has since taken 11.55 s.

**Cause.** A relay holds every waiting batch against a proposer, but its answer to a canvass lists only a block's worth. A faulty relay may have thousands waiting at each other relay, so no proposer can learn of them all, and each refusal costs an iteration.

**Fix.** A block owes a place only to a batch with a [claim](../lanes.md), of which each relay has 32. A liar that shows more than that, to all relays together, has signed two with one number, and a block that holds those two owes it nothing. Nor does any other, for a minute.
The old attack's batches have no claims, so `outlast-with-claims` plays it with a claim on each. [Rationing by sender](../rationing.md#what-a-block-owes) has the figures, and what is argued but not played.

The first fix let a censor with one member's key take every honest batcher's claims away. That member's batches, which blocks full of its transfers never owe a place, held all 32 numbers. Or one of them expired, its number was used again, and the censor showed both as a double.
Eight numbers are now kept for what a block has wronged, and an expired batch keeps its number. A censor with several members' keys can [still use them up](bug-113-many-members-use-up-claims.md).

**Cost.** A batch grows by 65 bytes, and costs its batcher a signature. Other relays check that only when a judgement turns on it. Offers grow by 5 bytes a batch.
What a batcher makes beyond 24 waiting batches, as in a stall, a censor can leave out of one block. So it can, for a minute, with the batches of an honest relay that has made a double by accident. The desks' second relays then batch those again.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestBatchesShownToOneRelayEachGetNoHonestProposerRefused`, `TestRelaysThatForkTheirLanesGetNoHonestProposerRefused`, `TestEveryAttackOnTheDefaultsKeepsThePromisedWaitOfTheProductionClient`.
