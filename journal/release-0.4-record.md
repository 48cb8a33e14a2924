# Release 0.4: the record of clients' requests, and the upgrades

**No confirmed outcome was lost or wrong on the final code, and the upgrades from 0.2 and 0.3 hold.** On ea53393c, a record of 407,000 instructions under 150 faults passed every check, though the judge missed one of 25 falsifications. It judged 110 of the 411 promises of release 0.3. Earlier runs found six bugs, which are mended.

All of it was model-run, on one machine, by testers who had written none of the product. The recorder and the judge share no code with it, and are not in this repository.

## The runs

A run is six loads on new networks of version 5: a mixed one, a large one with nights of 60,000 transfers, two real forks that end in a restart, one with 200 ms blocks, and one whose stakes change. Each has `serve`, two gateways, the TypeScript client, and an agent that pays on a second network. Validators are killed, paused, cut off, wiped and rolled back, and clients are killed and paused. One record of each run is then falsified in 25 ways, and the judge must notice all.

| Commit | What failed | Cause |
|---|---|---|
| 94f692b5, three runs | A hold was lifted, a lock's principal confirmed twice, claims lost after a restart, a claim not announced, and an open line counted as refused | Bugs 1855, 1960, 1941, 1962 and 1965. The first two runs also met four faults of the recorder and its falsifier. |
| a6c6d603, on crowded cores | After both forks, requests got 400 or stayed unanswered. In two loads a gateway lacked the first heights. | The recorder, as below. Tracing it found bug 1985. |
| de13a186, single loads | Nothing, but for the gateway that was delayed on purpose, and one trial that was set up wrongly | |
| 11119fc1, a new seed | One cancellation of 65, in the large load | The judge, as below |
| 11119fc1, another | Nothing | |
| ea53393c, another | No check. The judge missed a confirmation that was falsified as written twice. | The judge, as below |

**400 and 503 after a fork.** `serve` now sends nothing if a trade has lost its hold, or if a line is short while the restart has put off what would fund it ([bug 1930](bugs/bug-1930-a-payment-sent-again-before-its-funding.md)). The recorder gave up at the first, and repeated the second for under two of the 30 minutes. One load was played again with a desk that waited: all 23 requests that were held back that long were answered, the last after 1,829 s, and every check held. **That is a real cost: one short line holds back a whole request, even a new one, for up to 30 minutes.** The recorder now sets the hold, or funds the account, as `serve` tells it to. Each request must still be answered, any other 400 still fails, and two new checks ask whether `serve` had cause. They noticed four falsified refusals.

**The gateway's first heights.** A gateway without a state begins at the present, and the recorder began 2 s after launching it. With one gateway paused for 6 s at its launch, the same three checks failed. With the recorder waiting for `/health`, they held, unchanged. But the manual didn't say when a gateway begins, and a slowed one's first statement claimed blocks that it had skipped ([bug 1985](bugs/bug-1985-a-first-statement-lacked-movements.md)).

**The cancellation.** The trade was `awaiting its turn`, then `unmatched`, since the other side had been refused, and then its sender cancelled it. The judge took any step but `unmatched` for a match. It now passes over that first step. The same records then held, and failed again with that trade falsified as matched.

**The missed falsification.** It fell on a member's trade with itself, for which the judge allows two confirmations. That gap is not mended. A separate count of that run's 43,385 confirmations found none twice with the same id and direction.

The judge also no longer accepts `not voided` for a line that is sent again. The author of some of the product's fixes, who had not made these changes, read them and found no check looser. The cases of bugs 1855, 1965 and 1985 pass on 11119fc1, and so do `make demo` and `make demo-outside` in a fresh clone. The last three also pass on ea53393c.

## What was judged

"Judged" means that a check tested a part of the promise, and not every clause.

| Promises | Judged | Promises | Judged |
|---|---|---|---|
| The brief | 9 of 17 | Locks and the agent | 11 of 18 |
| Core and storage | 11 of 44 | Restarts | 8 of 26 |
| Ledger rules | 29 of 65 | Supervision | 3 of 15 |
| Authority and privacy | 6 of 38 | Fresh reads | 3 of 7 |
| Clients and commands | 10 of 47 | The JSON service | 5 of 12 |
| The gateway | 13 of 27 | The operator's tools | 2 of 52 |

None of the 43 about the console, builds, approved relays, or version 4 and speed was judged. Nor were:

- Power cuts, full or damaged disks, wrong clocks, network delay, full scale, or nodes that lie, but for the forks.
- The 10 s, but for one quiet desk's transfers (2.9 s at worst), and not in a stall, for 10 s after one, or after a fork. A validator's return may take 20 s, where the promise is 10 s.
- Signatures and certificates, but by `tidewater verify` on a sample.

## Upgrades, old manuals and the archive

**Upgrades, on 94f692b5, 11119fc1 and ea53393c.** Releases 0.2 (76608ced) and 0.3 (d6e4ef6e) each founded and filled a network with a standby, a bucket, an observer and a gateway, and 0.3 with an agent. Each went to version 5 under load. Positions, open trades and old statements stayed the same, repeats got their first receipts, and what was open finished. A real S3 store, large ledgers, several machines and the TypeScript client were not covered.

The rest was done only on 94f692b5:

- **Other paths.** 0.3 and 0.4 ran side by side under faults, old buckets were restored, and a 0.1 network was migrated. A restart from a backup older than the upgrade showed bug 1940.
- **Old manuals.** Every `sh` block of 0.3's tutorial and three operators' pages works. In 0.2's pages, `cosign`, `set-operators` and `add-validator` need `--ref`, so the rest of its page on changes didn't run. Two things have gone since 0.2, `override-record` and `void --sender`. The changelog has each step.
- **The release archive,** for amd64, installed as the manual says, afresh and over 0.3. systemd was not running, so the units' sandbox is untested, and arm64 was not built. Its programs were not named by their commit, which is mended. The manual doesn't say where the archive is, or how to check it.
