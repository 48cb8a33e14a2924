# Bug 520: a validator that had caught up was judged a straggler

An independent model-run test traced a rare failure of `TestSmallTrials`. The bench stopped recording before a restarted validator's stream was open again. It now waits until that stream has given a final block. The fix has no test of its own.
