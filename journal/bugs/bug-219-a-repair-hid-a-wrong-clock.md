# Bug 219: an archive that was repairing did not report its wrong clock

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** In its test. A ledger node or an observer said only `repairing`, which can last for days, so `WrongClock` would not fire. Only a validator on the same machine would have raised it.

**Cause.** A wrong clock took the place of `healthy` and `emergency`, but not of `repairing`.

**Fix.** It takes the place of that too, as it already did on a validator. The reason names both.

**Cost.** `ArchiveGap` does not fire while `WrongClock` does. `/health` gives 503 for either.

**Test.** `TestARepairDoesNotHideAWrongClock`
