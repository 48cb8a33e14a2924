# Bug 1592: the gateway took a respelt BizMsgIdr or CmonId

**Found by** an independent model-run test of the fix of bug 1572.

**How it showed.** A release that came again with its `BizMsgIdr` in Unicode's decomposed form lifted a later hold. A decomposed `CmonId` was taken, though the commands refuse it.

**Cause.** Only the spelling of a `TxId` was checked.

**Fix.** A request is rejected with `REFE` if any id in its header is not in the composed form, and an instruction with `IIND` if its `CmonId` is not.

**Cost.** A back office that writes decomposed ids must compose them, for holds too. A request that an earlier release took under a decomposed id is not recognised if it comes again composed.

**Tests.** `TestAReleaseWhoseMessageIdIsRespeltDoesNotLiftALaterHold` and `TestACommonIdMustBeInTheComposedForm`.
