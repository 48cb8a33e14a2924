# Bug 1475: large members and pledges can't be listed from afar

**Open.** No fix has been tried yet.

**Found by** an independent model-run test of the limits, and a model-run review of the known issues.

**How it showed.** From 160 ms away, `positions --pledged` always fails for 30,000 pledge accounts, and `positions --account` and `take-over-list` for a member with 2 million positions. `statement` takes 6.9 GB for a million trades, and `holders` and `forecast` are far too slow.

**Cause.** A page of pledges has 128 accounts, and all of a listing's pages have 30 s. The commands read the whole member, and filter afterwards.

**A likely fix.** Bound a page by its work, time each page by itself, pass the account to the node, and stream the reports.

**Test.** It shows only the pledges: `TestAPageOfPledgesHasManyAccounts` is expected to fail.
