# Bug 1443: a close-out spared a trade that awaited approval

**Found by** an independent model-run test of access rights.

**How it showed.** A sale awaited the buyer's approval as its seller was closed out. After the seller's reinstatement the buyer approved it, and took the bonds at the old price.

**Cause.** A close-out went through the open trades only. What awaits approval is kept by package `users`.

**Fix.** In protocol version 5 it also ends the trades, sweeps, withdrawals and redemptions there that the member has signed. Its `UNLOCK`s and changes of keys stay, since a defaulter may still send those. Version 4 keeps the bug.

**Test.** The script `close-outs` of `TestScripts`.
