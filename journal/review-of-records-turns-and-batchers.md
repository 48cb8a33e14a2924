# A model-run review of flat trades, early turns, batchers and the merged audit

A model that wrote none of them tried to break these, on ten cores of a crowded machine. Each figure is one run. It found no wrong answer, and two lesser faults: [1185](bugs/bug-1185-every-batcher-censors.md) and [1186](bugs/bug-1186-the-audit-let-an-open-trade-expire.md).

| Part | What was tried | What came of it |
|---|---|---|
| Flat records | On a devnet: accounts, refs and clients of 35 characters, the largest amounts, repos, a group, parts, a hold, a pending cancellation and a long pledge account. All were killed, and one wiped. Again from `76608ced`, upgraded to version 4 with those open | The same endings and positions, but for the pledge's source. The list of open trades was the same across the upgrade |
| Early turns | `TestABacklogChangesNoEndingBesideSweepsPledgesAndCutOffs`, at four budgets against an idle ledger, with undone blocks and restores. 60,000 seeds before `bf93cf53`, and 19,500 after | No difference. Only the last 1,500 count as nights. It compares no claim's amount, and fills no quota |
| Batchers | All 32 of 107 equal stakes paused, killed and censoring | 4.9 s at worst for the first two. The third is bug 1185 |
| A change of the table | 48 validators at a least gap of 250 ms: eight retired during a pause, keys rotated before a power loss, and a stall | No late row. Blocks stayed near 2 s on these cores, so short ones went untried |
| The ceiling on floods | One honest member with 2,500 or 9,000 rows a second, beside 500 or 400. Two of seven were killed, and a third had a slow disk, so pairs took about 3 s | No late row in three runs, where `76608ced` had over 5,000 in two of them |
| Standbys | The case `standbys` | Every takeover and hand-back worked. One of 23 checks failed: no standby said that it was ready at 64 s. The one whose log we read had 0.04 of a core, and took 2.7 s over a block |
| Bug 1061 | Read only | A forged block of the present fails the retired table's `Until`, once the handover is known |
| The merged audit | One line of a `quick` record was doctored at random, and given to the deleted replay and to the audit | Bug 1186. After its fix the replay objected to 314 of 600, and the audit to all of those |

**The ceiling holds less than it says.** In the simulator that member's level fell to 64 KiB a block, and it still had 600 to 900 KB in each. So its rows were in time partly because the ceiling leaks. The leak is [bug 1261](bugs/bug-1261-the-ceiling-on-floods-leaks.md). Whoever closes it should run this case again: the level halves with every slow pair, even if the load is not the cause.

**The audit's excuses.** Those in `queue.go` for a backlog and for cut-offs were read, and no doctored record reached them. The two steps that were replaced in its sound record are a matter of the fixture. Steps that name a shortage are still doctored in three cases.

**`tidewater trades` exits with 1** if it has printed its list and then can't read the members. That stays: the list would otherwise hide that a counterparty is suspended, the message says what is missing, and `--json` never asks. No test covers it.

Early tickets against the longest wait were read, and not attacked.
