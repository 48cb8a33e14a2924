# Bug 1859: a repeated void was forgotten with the first

**Found by** an independent model-run test of the fix of bug 1824, with `refs_kept=64`. No release had it.

**How it showed.** A member voided a ref, signed a joint trade under it, and voided it again. Once the first void's page was forgotten, that trade settled.

**Cause.** The ledger noted nothing for a ref that was still in some page, so the horizon had only the first void's time.

**Fix.** A repeat renews the time of the page that has the ref. To enter it again caused [bug 1866](bug-1866-repeated-voids-made-blocks-slow.md).

**Cost.** If that page is forgotten within seconds, joint trades that are on their way with no higher ref are cancelled.

**Test.** `TestNoJointRefOrVoidIsEverDenied`, which had left repeats out.
