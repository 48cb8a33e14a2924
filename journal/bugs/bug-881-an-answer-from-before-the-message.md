# Bug 881: the gateway gave a message an answer from before it came

**Found by** a [model-run review](../review-of-fresh-reads.md).

**How it showed.** Two messages need the same fact, such as whether a BIC is admitted or a bond registered. If that changed while the first one's question was under way, the second got the old answer too, and was rejected. Found by reading, and shown only in a unit test.

**Cause.** Messages share a question that is under way, and its answer was kept as that of whichever block was final when it arrived.

**Fix.** A message takes no answer to a question that was posed before it came, nor a fact from a block that is not fresh for it.

**Cost.** One more question, in that case.

**Test.** `TestAMessageGetsNoAnswerThatWasTrueOnlyBeforeItCame`
