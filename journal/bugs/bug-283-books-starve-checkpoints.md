# Bug 283: days that pass faster than their books are saved leave no checkpoint

**Known issue.** In seeds 902026 and 940118 of `tidelab sim --changes`, a new relay without the opening positions stayed at height 0, since no peer offered a checkpoint. No answer was wrong.

**Cause.** A day's books are never skipped, and are saved before any checkpoint. The simulator's days are a second long, and it charges each day's books 250 ms whatever their size. On its slow machines their queue then never empties. A real network meets this only if its days are shorter than the saving of its books.

**What would mend it.** Charging the books by their size. Letting a checkpoint wait only for the books below it would not: it would be saved ever later, and soon too late to be offered.

**Test.** `TestACheckpointIsSavedThoughDaysPassFasterThanTheirBooksAreSaved`, which is expected to fail.
