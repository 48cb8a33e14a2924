# Bug 1475: large members and pledges couldn't be listed from afar

**Open.** One part is left: `forecast --account` still has the node read the member's whole book.

**Found by** an independent model-run test of the limits, and a model-run review of the known issues.

**How it showed.** From 160 ms away, `positions --pledged` always failed for 30,000 pledge accounts, and `positions --account` and `take-over-list` for a member with 2 million positions. `statement` took 6.9 GB for a million trades.

**Cause.** A page of pledges had 128 accounts, and all of a listing's pages had 30 s. The client kept each node's whole listing to compare them, so it bounded that, and began again at 8 and at 32 MB. The commands read the whole member, and filtered afterwards. A statement held each open trade three times, decoded.

**Fix.**

- Credible nodes agree on each page before the next is asked for, as for open trades. One copy is kept, each page has its own time, and the allowance is gone. If a liar breaks a listing off, the next try asks all nodes, so that each keeps the height.
- A node keeps a listing's height for 32 s after each page, up to 128 s. A page of pledges has 8,192 accounts.
- `--account`, and `take-over-list` for one account, pass it to the node. The default `--timeout` is only for the first page, and a long listing prints its progress.
- A statement keeps open trades as bytes, and positions as the books' list with its changes. Without `--proof` it keeps no pages, and makes each row as it prints it.

One member has 2 million positions in 100,000 accounts, and a million open trades. The desk is 160 ms from one relay. Each figure is of one run, with the commands side by side on four shared cores.

| | Before | After |
|---|---|---|
| `positions --account` | failed after 60 s | 0.5 s, 51 MB |
| `take-over-list`, one account | failed after 60 s | 0.7 s, 51 MB |
| `positions` | failed after 60 s | 43 s, 317 MB |
| `take-over-list`, all | not run | 46 s, 650 MB |
| `statement` | 52 s, 7,210 MB | 14 s, 684 MB |
| `statement`, from a day's books | not run | 36 s, 902 MB |
| `holders`, for a supervisor | 47 s, 820 MB | 48 s, 706 MB |
| `forecast` | 11 s, 124 MB | 9 s, 138 MB |
| `forecast --account` | not run | 1.2 s, 52 MB |

The TypeScript client lists no positions but by a proven statement, whose pages had their own time already.

**Cost.** A node may keep 128 s of undo logs for a listing, and not 32. While nodes of release 0.3 and later ones are mixed, their pages of over 128 pledge accounts differ, so that listing needs a third of stake of one kind. A node of 0.3 still ends a listing after 32 s, and the client then says that it broke off.

**What is left.** Any trade may move a shared account's cash, and a node has no index of trades by account, so one account's forecast reads them all. A statement holds its period's movements in memory, and with `--proof` its rows too. `take-over-list` for an account that holds nothing reads the member, to say whether it has aliases.

**Tests.** `TestAPageOfPledgesHasManyAccounts`, `TestALongListingOutlastsItsContextAndALiarInItsMidst`, `TestAListingLivesOnWhileItIsReadButNotForEver` and `TestAStatementIsPrintedAlikeWhetherOrNotItsOpenTradesStayPacked`. `TestOneAccountsForecastReadsOnlyThatAccount` is expected to fail.
