# Bug 914: a draft passed over receipts that were older than its files

**How it showed.** A model-run review found that `restart draft` took a desk's receipt as kept, without a word, if its block was below the 2,000 heights that the halt files list. After a longer fork, that receipt would go on verifying.

**The cause.** The draft has no hash to compare such a block with.

**The fix.** It names each such receipt, and the height where the files end. The operators must still list enough heights, which [the known issues](../../docs/known-issues.md#limits-of-any-design) say.

`TestAReceiptBelowTheReportsIsNamed`.
