# Bug 680: `permit --out` overwrote a key

**How it showed.** An independent model-run test of the operator's tools found it by reading.

**The cause.** The fix of bug 487 had left this command out.

**The fix.** It replaces only a permit, by the same check.

**The cost.** A damaged permit must be removed first.

`TestAnObserversHomeNeedsAPermitForItsKeyAndChain`.
