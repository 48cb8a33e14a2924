# Bug 926: a fork from before the halt files begin was taken as common

**Found by** [a model-run review](../review-of-restarts.md).

**How it shows.** A halt file lists 2,000 heights, about half an hour. If the other chain had ended before that, the draft saw no loss, though the file had the proof of the fork. If only a desk's last receipt showed the other chain, the restart listed 2,000 kept blocks. Either way, older receipts of the lost chain went on verifying.

**The fix.** The draft is refused if a proven fork lies below the files, or if nothing shows where a rival parted and a ledger has older blocks to list. A halt file says whether it may have.

**Test.** `TestAForkFromBeforeTheReportsBeginIsNotTakenAsCommon`.
