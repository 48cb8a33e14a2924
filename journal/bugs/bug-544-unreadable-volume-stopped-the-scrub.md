# Bug 544: one unreadable volume stopped the scrub, and `/health` stayed 200

**How it showed.** An independent model-run test of the operator's tools found it. The store answered 500 for one volume. Neither that nor a later, damaged one was ever written again.

**The cause.** The scrub tried the same volume at each turn, and its pause cleared the failure.

**The fix.** What the scrub cannot read is in doubt until it can be read, and the scrub goes on. An object that gets a 500 twice, while the settings can be read, counts as damaged.

**The cost.** An archive may be `repairing` for half a minute after its store is back.

`TestAVolumeThatTheStoreCannotReadStopsNoScrubAndIsWrittenAgain`.
