# Bug 283: days that pass faster than their books are saved leave no checkpoint

**How it showed.** In seeds 902026 and 940118 of `tidelab sim --changes`, a new relay without the opening positions stayed at height 0, since no peer offered a checkpoint. No answer was wrong.

**Cause.** A day's books are never skipped, and were all saved before any checkpoint. The simulator's days are a second long, and it charges each day's books 250 ms whatever their size. On its slow machines their queue then never empties. A real network meets this only if its days are shorter than the saving of its books.

**Fix.** A checkpoint that is due waits for two days' books at most. Charging the books by their size would have mended only the simulator.

**Cost.** A node that crashes with more books waiting lacks those days' books, as one that had skipped them would. A statement then starts from another day's, and an archive fetches them.

**Test.** `TestACheckpointIsSavedThoughDaysPassFasterThanTheirBooksAreSaved`.
