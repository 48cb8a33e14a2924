# Bug 539: a retired table's false books verified in a later day's statement

**Found by** an independent model-run test of the fix of bug 470.

**How it showed.** A replaced key signed false opening books under a block of its own term. With those, a statement of two days later verified with EUR 1,000,000,000 too much, and no warning.

**Cause.** Each part of a statement's proof was checked only against its own block. An old page could be swapped in likewise.

**Fix.** A part by an earlier table than the last page's counts only if that page proves it too: books by the same root of the days, and a page by the next one's root and mark. Refusing all mixed proofs would have refused true files that were drawn across a handover. `verify` now warns of a retired table for every kind of proof. An authorisation's key receipts get only that warning, since a true one often has a counterparty's from an old table, and nothing later commits to keys.

**Cost.** A statement is drawn again if the table changes meanwhile and the parts don't tie. A file that the earlier program drew across a handover is refused if its parts don't tie, as when a day's books were taken in the same moment. It can be drawn again.

**Test.** `TestARetiredTableVouchesForNoPartOfALaterStatement`, `TestEveryKindOfProofOfARetiredTableHasItsOwnStatus`.
