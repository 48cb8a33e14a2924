# A review of ledgers and buckets across a restart

This is a model-run review, by one that wrote none of the change.

**Found and mended:** bugs [940](bugs/bug-940-a-restart-deleted-kept-books.md), [941](bugs/bug-941-an-archive-that-missed-a-restart-changed-the-bucket.md), [942](bugs/bug-942-damaged-recent-blocks-stayed.md) and [943](bugs/bug-943-a-resolved-fork-came-back.md).

**What held, on real processes.**

- In version 3, two archives shared a bucket and changed between this build and release 0.2 four times, after kills and after stops. Each build's `bucket check` passed each time. Release 0.2 also ran on a ledger that `bucket restore` had made, and with a key that this build had rotated.
- An observer of the given-up chain, whether that was the longer or the shorter, stopped until the restart was confirmed. It then set its blocks aside, and gave the kept chain's statuses, positions and export. The lost ref settled again, once.
- `scripts/wipe.py` passed with 20,000 positions and 70 s of load. A transfer settled after 5 s, and every relay was healthy after 34 s. That last wait is the second archive fetching desks' signatures, at its pace for repairs, about 7,000 transfers a second here. It grows with the history, which fits the 217 s after 230 s of load on fuller cores, and no transfer waits for it.

**Left as it is.**

- A relay that has only been cut off since before a restart gives its old receipts. It can't tell that from a stall, in which desks need them. A desk that has the restart refuses them.
- After a fork's restart, `bucket check` fails on the first given-up volume until the kept chain has filled its replacement. That volume may have the only copy of kept blocks, so it must stay.
- The `bucket reencrypt` of release 0.2 calls the copy in `keys/` damaged, leaves it alone, and does all the rest.

**The changed tests.** The two tests of racing rotations hold the slower back at every request, which covers each order of those that they replace. `lastOfEachKind` skips recent blocks, whose loss and damage have tests of their own. The replay's test moved by just the half interval that a witness takes. The open tests of bugs 708 and 725 have passing successors, which assume a restart or the old setting. The removal of the handshake's test was wrong: that is bug 943.
