# A review of cosigners' refs and large books

This model-run review was of the fixes of bugs [556](cosigners-refs.md) and [745](large-books.md).

**Found and mended:** bugs [895](bugs/bug-895-an-undated-cosignature-outlived-the-upgrade.md), [896](bugs/bug-896-no-ref-without-the-handovers.md) and [897](bugs/bug-897-void-saved-no-receipt.md).

**The simulator knew no cosigners' refs.** It now has `--cosigner-refs`, and checks from the final blocks alone that no such ref is used twice. With liars, changes and forgotten refs, 300 seeds from 1000 broke no promise.
The naive ledger's random days, the bench and its audit still make none. The ledger's trials do hold them to the naive ledger, with users and forks.

**What held,** on real processes:

- A network that 0.2 had founded was upgraded. A cosigner with no cache and no handovers voided its ref, and the draft was refused. Its `void` of a settled trade failed, with that trade's receipt.
- A member with 76,000 open trades listed them twelve times, while another added to them and validators were killed or paused. Each listing was whole, and had all that was confirmed before. In six, two of the four validators ran 0.2. Those took up to 26 s.
- That member's gateway was killed 14 times at random, once from nothing and once from a state of 0.2. It gave notice of each of 8,700 and 10,440 allegements once. Each of 28 holds and cancellations of listed trades was carried out, and answered once.
- With a million open trades, twelve validators and a round trip of 160 ms, in one run on four shared cores, `void` took 2 s and 35 MB, `trades` 19 s and 104 MB, and a new gateway 24 s and 387 MB.

**Mutants.** Six of the fixes' seven were killed. The one that leaves a cosigner's ref out of its history passed the test that was written for it, whose nodes could still find the ref without that history. `TestOnlyItsHistoryTellsACosignerOfARefThatTheLedgerHasForgotten` kills it.

**Changed tests.** Most only gained a cosigner's ref. Those of the search of history went with it, as the design says. So a key that has signed together with the sender can void the sender's ref as its own, with status 0, after that trade has settled.

**Judged, and left.**

- `void` must fail for every ref in version 3: nothing shows what a member has cosigned. A network that is founded in version 4 is free of that.
- The bound on near matches changes only advice. Matching and the dates of postponed sides don't use that index.
- A gateway's memory still grows with trades that come while it runs, and `statement` still takes 7 KB for each open trade.

**Not tried:** `void` on a real network a day after its upgrade, and a node that lies on real processes.
