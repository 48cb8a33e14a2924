# Bug 412: a request to cancel let a linked trade settle alone

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** 5,000 bonds left free of payment, with no trade under the linked ref.

**Cause.** A waiting `CANCEL` counted as one of its trade's group, and gave no notice to the links that named it.

**Fix.** It doesn't count, and gives notice.

**Cost.** Protocol version 3.

**Test.** The ledger's script `bug-412`.
