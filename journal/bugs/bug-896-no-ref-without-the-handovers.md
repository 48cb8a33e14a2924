# Bug 896: a machine without the handovers cosigned with no ref on an upgraded network

**Found by** a [model-run review](../review-of-cosigners.md), on real processes.

**How it showed.** With only the genesis file, `transfer --key 1.key --key 2.key --draft` asked for no `--cosigner-ref`. Both signatures had the same millisecond, so the draft settled, and its cosigner had nothing to void. `cosign --key` likewise took no `--ref`, and the draft was refused only when it was sent.

**Cause.** The commands took the version from their files. And the ledger takes equal times for keys that sign as they send.

**Fix.** A command that is about to cosign with no ref asks the nodes for the version, or warns if it is offline. No two signatures of a draft have the same time.

**What is left.** If such a signature is made offline, or by release 0.2, a sender that signs again with the cosigner's time can use it for a day.

**Test.** `TestTheRecordedNetworkOfVersion2ReplaysUpgradesAndClosesItsRepo` and `TestKeysThatSignADraftAtOnceDoNotPassForKeysThatSignAsTheySend`.
