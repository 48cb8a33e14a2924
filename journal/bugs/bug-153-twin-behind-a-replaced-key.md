# Bug 153: a draft was called rejected or expired, though its twin had settled

**Found by.** A tester of the fixes for bugs 123 and 129, on real processes.

**How it showed.** One machine wrote a draft, and a standby settled the same ref and terms with another signing time. If the cosigner had since replaced its key, the draft got `the key has been replaced`. If it had got `expired` before, it went on getting that. A desk that then took a new ref would pay twice.

**Cause.** The commands looked for a twin only after `ref already used` and `never was`.

**Fix.** They look after these two answers as well, and after the other rejections whose grounds can arise later: a change among the operators, and a full quota of postdated refs.

**Cost.** These answers now wait for a new block, and take the sender's current key and nodes that remember every ref. Without those the command says that the instruction may have settled with another stamp. `submit` holds such lines back until the end of its file.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestEachRefHasOneAnswerHoweverItIsSent`, `TestAnExpiredTransferIsNotRejectedOnceItsKeyHasBeenReplaced`.
