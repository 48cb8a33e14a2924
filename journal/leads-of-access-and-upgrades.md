# The leads of the tests of access and upgrades

Two independent model-run tests of release 0.3 left these leads. *Listed* means that it is neither mended nor refuted, and has no test.

| Lead | Verdict |
|---|---|
| A stranger can measure a change of supply that awaits its turn | Mended: [bug 1840](bugs/bug-1840-a-stranger-measured-a-waiting-redemption.md) |
| A key that may only read passes the agent's check | Mended: [bug 1841](bugs/bug-1841-a-payment-started-with-a-readers-key.md) |
| A dismissed cash agent gets its currency's `total` | It is meant: the agent still owes that sum. [The table of rights](../docs/specification/rights.md) says so, and its test plays a dismissed issuer |
| A permit can last a hundred years | It is meant, and `--days` is in the help. The manual said only a year, and now names the flag |
| The opening positions' bonds are all the first issuer's, who so reads their holders | It is [specified](../docs/specification/register.md). Listed: founders should assign the bonds at once |
| A cut-off outside its date, without a zone | Mended: [bug 1842](bugs/bug-1842-a-cut-off-after-the-days-change.md) |
| A restart brings back former relays or keys without a word | Its draft now says which epoch's keys and relays it keeps. [Bug 1595](bugs/bug-1595-a-restart-approves-a-dropped-relay-again.md) has the rest |
| A relay that has `ledger/` but not `data/` serves a firm that has lost its approval | Listed. Not played |
| `serve`'s stream gives no sign that its user has lost accounts | Listed. It was seen |
| `cosign --submit` sends a client's name that the drafter has written openly | Listed. The drafter has signed that name, so a cosigner could only refuse |
| Release 0.2 opens a later gateway's state | Listed. Both call it format 2, and a new number would also shut release 0.3 out |
| The advice of a closing leg gives that day as the opening date of a repo that had no dates | Listed. `adviseRepo` does so, since the leg's receipt lacks the true date |
| A desk of release 0.2 shows a cut-off of another zone as UTC. New commands wait out their time against its nodes | Listed. Version 4 needs newer desks anyway |
| A scheduled change of parameters gets a full turn after each other change | Listed. It is [the rule](../docs/specification/governance.md), and can delay an urgent change by that turn |
| `governance` calls a newcomer without stake `retired` | Listed. The table doesn't say whether it ever had any |
