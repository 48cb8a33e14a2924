# Bug 730: a poor buyer's claim had covered trades refused

**Found by** an independent model-run test of the fix of [bug 716](bug-716-a-vain-claim-refused-a-circle.md), on real processes.

**How it showed.** A buyer had 50, and an old purchase whose part cost 100. The buyer's covered circle was refused, and its later payment of 1 settled.

**Cause.** The purchase claimed the 50 in vain. The drain came before the second netting, and spent some of it.

**Fix.** We undid that part of the fix of bug 665: an older trade with two legs claims no part. To be passed over, and go on waiting, is the lesser harm.

**What is wrong with the mechanism.** This was its third bug. A claim guesses what the drain will do, and a wrong guess changes other trades' endings. Netting would have to settle parts and groups itself.

**Test.** The script `seniors`.
