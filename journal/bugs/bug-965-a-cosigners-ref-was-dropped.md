# Bug 965: both clients dropped a cosigner's ref if the draft had its signature already

**Found by** a [model-run review](../review-of-reviewers-fixes.md), on real processes.

**How it showed.** A draft had the buyer's signature, with no ref or with an earlier one. The buyer gave it to `Transfer` with a signer under the ref `B-9`. The old signature was sent, so the trade settled without `B-9`, and a `Void` of that ref neither stopped it nor told of it. If the old signature no longer counted, as after the upgrade to version 4, each try got `COSIGN_AGAIN`.

**Cause.** The clients kept any signature of the same key. The command also compares the refs.

**Fix.** So do the clients: a signature is made again if it lacks the signer's ref, or has a lower `checked`.

**Test.** `TestADraftIsSignedAgainUnderTheRefThatItsCosignerGives`, and the test of that name in `refs.test.ts`.
