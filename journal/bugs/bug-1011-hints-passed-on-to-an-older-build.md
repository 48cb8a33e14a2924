# Bug 1011: a faulty relay could have older relays ban honest ones

**Found by** a [model-run review](../review-of-signatures.md). It was in no release.

**How it showed.** Only a batcher looked at the protocol version before it added hints. A relay took them from anyone, in any version, and sent them along as a forwarder or on request. `76608ced` bans whoever sends a batch with bytes after its seals. So during an upgrade node by node, one faulty relay could have the old relays ban the new ones.

**Fix.** Before version 4 a relay passes on a batch without the hints that came with it. It doesn't ban their sender, who may be an honest relay that has reached version 4 first.

**Test.** `TestInVersion3ARelayPassesOnNoHintsThoughAPeerHasSentSome`
