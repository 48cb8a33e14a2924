# The leads of the tests of desks and of a custodian's week

Two independent model-run tests of release 0.3 left these leads. *Listed* means that it is neither mended nor refuted, and has no test.

| Lead | Verdict |
|---|---|
| A statement's reason differs from that of `trades` after a `MODIFY` | Mended: [bug 1922](bugs/bug-1922-a-modified-trade-stopped-failing.md) |
| An undecided `submit --json` has no `"status"` | Mended: it prints `undecided` |
| `approve` with a cosigner's own ref blames `--step` | Mended: it names the sender and its ref |
| `approve` says "no final instruction has that ref" of a pruned step | Mended: it says that the ref is used, and asks for an archive. Not played |
| `status` of a forgotten, cosigned trade once took 11 s at a busy observer | Listed. Not played again |
| A quiet member's `export --since` needs an archive | It is [bug 1560](bugs/bug-1560-a-quiet-members-export-needs-an-archive.md) |
| `Client.Statement` takes a retired table's statement | Mended: [bug 1921](bugs/bug-1921-a-statement-of-a-retired-table-was-taken.md) |
| A sweep that is `not permitted` as it enters "may have moved cash" | Refuted. A sweep that has run also ends so, when its agent is dismissed, and the receipt is the same |
| A relay that lies on the stream or to TypeScript, and over sixteen relays, were not tried | Listed. [The property of reads](open-now.md) has liars |
| Failures within a listing of many pages were not tried | Tested with [bug 1475](bugs/bug-1475-large-members-cannot-be-listed-from-afar.md) |
| A lock that is written as its allegement has it settles free | Mended: the gateway rejects it, in `checkNamesNoAgent` |
| Monday's `camt.053` covers the weekend, and `statement` doesn't | It is meant. The routine for reconciling now says so |
| A freeze doesn't reach what is pledged | Mended: [bug 1451](bugs/bug-1451-no-freeze-reached-pledged-bonds.md) |
| `take-over-list` for a pattern that fits nothing prints only a header | Mended: it says so. The status stays 0, since a later list is meant to come out empty |
| A buyer's user with the wrong prefix or role leaves a lock `being paid` | Mended: [bug 1841](bugs/bug-1841-a-payment-started-with-a-readers-key.md) |
| So does one that is over its limit | Listed. No check beforehand can be sure, since other payments use the limit too |
| `positions --account` of an unopened account is empty | Mended: it says that the account holds nothing or is not open. The status stays 0, for programs |
| With aliases, a forecast's error shows aliases | Mended: it shows the desk's names. Not played |
| A limited user's repeat through one relay may stay undecided | It is meant, by reading. An outcome that is withheld from the user may be the trade's ending, so only credible nodes can say that it is open, and one relay is not. `--own-node` decides it |
| The gateway doesn't check a hold's face amount without the unit | Mended: [bug 1920](bugs/bug-1920-a-holds-face-amount-went-unchecked.md) |
