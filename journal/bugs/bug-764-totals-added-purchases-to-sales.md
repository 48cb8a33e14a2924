# Bug 764: `submit`'s totals added purchases to sales

**How it showed.** A sale for 300 and a purchase for 700 showed only as 1,000.

**Fix.** That sum stays, as a control total. Below it come what the sender gives other members, and what it gets.

**Test.** `TestAFilesTotalsKeepSalesAndPurchasesApart`.
