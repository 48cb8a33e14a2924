# Bug 165: a twin that had settled was still denied, once its ref had been used again

**Found by.** A tester of the fixes for bugs 153 and 154, on real processes.

**How it showed.** An instruction settled, and after the window other terms used its ref. Another copy of it, or the same command without its file of signing times, was then flatly refused as `expired` or `ref already used`, or rejected for a replaced key. A desk that took a new ref would pay twice.

**Cause.** Nodes showed only a ref's latest use. The commands learnt of an earlier one only from the words of one rejection, `never was`.

**Fix.** One rule, in `stamps.Twins`, takes the place of the special cases of bugs 123, 129 and 154: such an answer is reported only if credible nodes have shown every use of the ref, from the genesis up to a block after the answer, and none is a twin. `GetStatus` has a new field, `nth_use`, by which `Client.Twins` goes through the uses. So the desk now gets the twin's receipt in the case of bug 154 too, and needn't send it again to get it.

**Cost.** A field in the API. `ref already used` comes a block later, and on a network that has forgotten refs it takes an archive, as `expired` did already. So it does if the relays have pruned the block of the ref's use. Without one the command says that the instruction may have settled with another stamp.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestARefMovesAssetsAtMostOnceHoweverItIsSent`, `TestEachRefHasOneAnswerHoweverItIsSent`.
