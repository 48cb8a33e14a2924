# Bug 1514: the specification was wrong in two places, and unclear in five

**Found by** an independent model-run verifier, which was written from the documents alone.

**How it showed.** The table of fields put a zone before the date. A statement's verifier was told to refuse a lock's vault. And the pages left open a claim on a vault, what a zone's text holds, that an upgrade sets the version, whether `retired` is optional, and which outside amounts are valid.

**Cause.** Later features were added to the pages where they fitted the prose, and not where the code has them.

**Fix.** The pages say each as the code does. The secret, the lock, the name and the other operators moved in the table too.

**Test.** None, since only prose has changed.
