# Bug 1376: a restore from a bucket saved no handovers

**Found by** the last check, which wiped every node after four changes of the table, and followed the manual.

**How it showed.** `bucket restore` and `restart halt` succeeded, and `restart draft` then refused the only file with a ledger: "its proof of height 1081: epoch 4: the table is not known". So the last way back was shut, and no message said what to do.

**Cause.** The bucket's commands also read any `handovers.json` beside the genesis file, which a desk's command or `rotate-keys` leaves there. `OpenHandovers` took all that the history had for saved, and so wrote none of those to `data/handovers`. `scripts/wipe.py` never changes the table.

**Fix.** If the history had handovers when it was opened, the first save compares them with the disk.

**Test.** `TestHandoversThatTheHistoryHadAlreadyAreSavedToo`.
