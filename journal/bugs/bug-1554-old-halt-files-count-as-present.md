# Bug 1554: `restart draft` counted the halt files of an earlier restart as survivors

**How it showed.** An independent model-run test of the operators' tools drafted a second restart with `*.halt`, in a folder that still had the files of validators that were lost since. Nobody was retired, and the restarted chain stayed stalled.

**The cause.** Any file with a key of the table counted as a validator that is present.

**The fix.** A file whose Halt or nonce is from before the last restart counts as absent, and the draft names it. It also names one whose Halt is by a replaced key. That one still counts, since its validator has usually just taken a halt back, and is running.

**The cost.** A survivor that has missed that restart must learn of it and halt again.

`TestAFileOfAnEarlierRestartShowsNoSurvivor`.
