# Bug 17: damaged signatures in `repaired/` were never noticed

**Found by.** The review of storage.

**How it showed.** One flipped bit took a block's signatures from an archive that had fetched them, and it never asked for them again.

**Cause.** The scrub read only the log, whose copy of that block has no signatures and was sound.

**Fix.** An archive's scrub requires the signatures of every block, in the log or in a repaired copy, and marks the height as unsigned if they are in neither. That covers a file that is unreadable or gone, too.

**Test.** `TestLostSignaturesAreFetchedAgain`
