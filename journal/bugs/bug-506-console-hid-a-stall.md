# Bug 506: the console hid a stall on most pages

**Found by.** An independent model-run test of the console.

**How it showed.** Only the Network page showed a stall or a dead node. A retired table's receipt had no warning. A numeric ref couldn't be searched for, and a page that was drawn in an outage stayed broken.

**Cause.** Only that page drew the condition, and the others were drawn once.

**Fix.** Every page shows trouble, and one that an outage spoilt is drawn again. Receipts have the warning, and a search for a number offers the ref too. For the first seconds of a stall, the page still repeats figures that the node has yet to revise.

**Cost.** None.

**Test.** "says so when its own node is gone" and "follows a change of the table", in `sdk/typescript/test/console.browser.ts`.
