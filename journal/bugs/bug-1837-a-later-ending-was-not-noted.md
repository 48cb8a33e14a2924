# Bug 1837: a payment that was open, and then cancelled, was paid twice after a restart

**Found by** an independent model-run test of the fix of [bug 1488](bug-1488-a-file-sent-again-pays-twice.md).

**How it showed.** A desk without receipts had three payments that waited for cash. It cancelled two, the third failed with its link, and it paid each under a new ref. After a restart from an earlier backup it sent all again, and six settled.

**Cause.** A refusal was noted only if it answered the sending of that same instruction. The ending of a trade that had been open never does.

**Fix.** A settled `CANCEL` notes its target. `status`, `/v1/status` and `/v1/events` note the desk's own refusals before they report them. A trade that ended after a part had settled is noted too, or the whole would be paid beside the rest: the answer tells the desk to instruct that part anew. A repo that has opened is not noted. In `--receipts`, only a settlement now overrules a note, where a first step did too. `export` shows no refusals, and notes none.

**Cost.** A page of events with a refusal syncs one file, and one that is read again is noted again.

**Test.** `TestADeskThatKeepsNoReceiptsPaysNothingTwiceIfItSendsAllAgain`, on real processes, which has holds and cancellations again.
