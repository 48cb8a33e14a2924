# Bug 437: an observer that knew it was behind called a confirmed transfer unknown

**Found by** an independent model-run test of storage and catching up.

**How it showed.** After a pause of 6 to 8 s under load, an observer gave `STAGE_UNKNOWN` for up to 1.4 s.

**Cause.** Once it had caught up, it ignored the heights that relays named until its newest block was 15 s old, so that no single relay could silence it.

**Fix.** The height that its relay names is the one that it must reach before it speaks of the present. A relay that keeps saying that it is ahead earns half the usual patience, and so loses its stream within about four blocks.

**Cost.** A lying relay can keep an observer from answering such questions until another relay has spoken. Receipts are not affected.

**Test.** `TestAnObserverThatHadCaughtUpKnowsWhenItIsBehind`
