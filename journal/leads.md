# Leads

These are suspected bugs, from independent model-run tests and from our own notes. A number is that of the bug which the lead became. "Read" means that nothing was run.

| Part | Lead | Verdict | Evidence |
|---|---|---|---|
| Ledger | The search for a circle of links is outside the budget | 598 | `BenchmarkWorstBlock` |
| | Repos take spare room, whatever their due time | 599 | The script `spare-room` |
| | A long stall does what bug 404's night did | Refuted | Under 0.9 s in `BenchmarkWorstBlock` |
| | New cut-offs in a backlog change an ending | Refuted | Random days draw them at five budgets |
| | Links make a row of over 1 MiB | Refuted for version 3 | Read |
| | Nodes differ after a wrapped sum, or an undone block | 402, 401 | Rough days |
| | An own repo's link, an issuer's overflow, a payee's quota, a colleague's key | 408, 409, 412 | Their cases |
| | New cut-offs hold a funded trade back | True, and in the manual | Read |
| | The agenda has no bound of its own | True, unchanged. A bound would refuse transfers, so only a shorter backlog helps: 287 | Read. At 96 bytes for a plain `DVP`, 20,000 a second add 0.6 GB in that bug's 308 s |
| | A dated trade that enters late is refused, though its block later covers it | 657: the audit was wrong | Its test |
| | A zone's change of clocks moves a cut-off, a closing or a record time | Refuted | `TestCutOffsAndDueDatesKeepToLocalTimeWhenTheClocksChange` |
| | A rest that ends during a stall, an added holiday's last moment | 709, 710 | Their tests |
| | Many old trades make netting dear | 704 | Its test |
| | In `BenchmarkDay` with 500,000 aged trades, some have no outcome within an hour | Not traced. Its held trades may exceed a member's quota | One run, with no regard for age |
| | Migrated trades miss claims, cut-offs or the end of a suspension | Refuted | `TestImportedTradesEndAsThoseThatEnteredDo` |
| | A group waits though one of its trades may not, a rollover that comes early binds to the opening leg, and a claim outlives a repaid sale | True, and in the specification | Read |
| History | Two failed reads delete a sound manifest | 589 | Its test |
| | A checkpoint's piece is not in the store | 590 | Its test |
| | `/health` ignores holes in `histories/` | 591 | Its test |
| | An archive is long in checking its bucket | 592 is one cause | The runs were not repeated |
| | Only the block that was read is repaired | Refuted for damage in one stretch | Its test passes unchanged |
| | An archive is healthy with files that were emptied in place | 663. A flipped bit still waits for the scrub | Its test |
| | A retired archive on another machine is not started | 622 | Its test |
| | A damaged `opening.state` is not named | 623, 661 | Their tests |
| | Object Lock, and the container's certificates | 624 | Neither was tried for real |
| | A migration of nodes that stop at random, under load | Refuted | Of eight runs, four migrated, and four refused and ran again |
| | An archive's standby is ready without the history | 667 | Its tests |
| | Two rotations at once, a genesis with no operator, a limit of 1,024 files, `permit` overwrites a key | 660, 661, 662, 680 | Their tests |
| | A standby lacks the history from before a migration | Refuted | It got that from its twin, on real processes |
| | A proposed `set-stake` vanishes, no `camt.053`, `--replay-from`, `bucket check` skips books, `[bucket]` is removed, no way back, a lost `key.age` | 423, 460, 461, 431, 432, 424, 427 | Their cases |
| | A gap that can't be filled keeps the repaired blocks below it out of feeds | True. They may be another chain's, and the node says `repairing` | Read |
| | An unreadable manifest in a bucket is taken for damaged | Harmless: that only adds a checkpoint | Read |
| | A second bucket reuses the first's key and id | True. The two then count as one copy | Read |
| | An archive is still `repairing` after 60 s | 692, 714 | Their tests. The runs were not repeated |
| | With blocks of 4 s, a migrated archive answers 503 for about 135 s while it indexes | 692 | Its test, and real processes |
| | The alerts under Prometheus itself | 699 | Prometheus 2.42 evaluated every rule on four real validators and an observer. None fired in health. `Down`, `StakeLow`, `Stalled`, `NotCurrent` and `Emergencies` did as nodes were stopped. The others were not provoked |
| | One key for two members, a huge `checkpoint_interval`, and `init` with other opening positions | 661 | Its tests |
| | `init` takes a home that still has `data.signing-note` | No longer true | Read |
| | An observer has no peer for lost books or pieces | One that is an archive fetches books from relays. Pieces were not tried | Read |
| | The gateway's unit can't save `handovers.json` | True. The unit says where to put that file | Read |
| | TypeScript follows redirections, and `501.250` is rejected | 477, 468 | Read |
| | A changed PIN file, the three ways back from a bad upgrade, the age of a bucket's checkpoint, and migrating a remote ledger node | Not tried | |
| Gateway | `camt.053` lacks cash that a migration gave up | 596 | A unit test only |
| | `sese.024` gives the buyer's own amount | 493 | Its test |
| | A request that is renewed twice is called a repeat | 630 | A unit test only |
| | A replay announces a claim again | 646 | Its test |
| | A replay forgets `ModCxlAllwd` | True, and in the manual. No instruction on the ledger has it | Read |
| | A part is confirmed before its acceptance | 645 | Its test |
| | A gateway that stopped within a block repeats it after `migrate` | 643 | Its test, and release 0.1 |
| | Two equal instructions for a holiday are both accepted | 644 | Its test |
| | A gateway fails on an observer alone | Refuted | An instruction and its hold, on a devnet |
| | Over 16 relays | Not shown | `TestADayBetweenTwoCustodiansInISO20022Alone` passed once on 20 relays |
| | Power cuts | Only on a simulated disk | `crash_test.go` |
| | Another user's inbox | Refuted. A message that the gateway may not read is rejected as such, and a sticky inbox ends it with the rename's error | Two users, on a devnet of 20 relays |
| | A reply breaks its schema if the message repeats an element | Mended | `TestRepliesFitTheSchemasWhicheverElementAMessageRepeats` |
| | A claim's hold gets `NRGN`, one message holds up others, old allegements, `ModCxlAllwd`, `Issr`, added holidays, "as you asked", many queries | 453, 450, 462, 459, 456, 466, 463, 451 | Their cases |
| Desks | A pruned ref fails its whole batch | 633 | Its test |
| | `upgrade` fails after a `void` | 634 | Its test |
| | An empty `--own-node` uses the relays | 636 | Its test |
| | A `--send-later` cancellation ends a closing leg | 578 | Read |
| | The console omits an approver | 610 | Its test |
| | TypeScript refuses an `addresses.csv` that Go reads | Mended | `addresses.test.ts` |
| | Each key of an HSM tries a wrong PIN | 625 | Its test |
| | A spreadsheet turns the ref `0042` into `42`, a desk with an observer also lists relays, or every operator is needed | 647, 648, 649 | Their tests |
| | With one of four relays in reach, TypeScript's feed is undecided, though Go's export works | Mended, under 606 | `credible.test.ts` |
| | A limited user can't read pruned history from archives with under a third of stake | Not shown | Read |
| | A revoked user's repeated `void`, or one through a single node, fails with advice that can't help | True. It must fail, since it can't rule out a cosigned trade. It now says what that takes | Run on a devnet |
| | A revoked user's repeated `T+2` says that nothing was sent | Mended, under 654 | Its test |
| | An empty `--node` uses every relay | Mended | The test of 636 |
| | A full disk under the cache, and desks on an observer alone | Refuted | `transfer` and `void` answer rightly, on a devnet |
| | Another network's cache | Refuted | Read: each chain id has its own directory |
| | TypeScript can't reserve a ref, and its `void` doesn't end what awaits approval | True. The first is undecided, and the second gives the open instruction's receipt, so neither is a wrong answer | Read |
| | A stream outlasts its permit, an expired token ends a feed, `cosign` checks no signature, `A~pledge`, `replace-key`, doubled receipts, `2,600` | 476, 502, 480, 478, 473, 496, 486 | Their cases |
| | Five gaps in the specification of proofs | Four are filled. The fifth is about test data | Read |
| | TypeScript fills its thread in a stall | True, unchanged | At 20 transfers a second through a stall of 35 s, on full cores, timers were up to 2.6 s late. All 600 settled |
| | Slow recovery after a cut | Not shown with one desk and four relays. Sixty desks were not tried | A file of 60,000 lines takes 2.9 s. After two silent cuts of 60 s, it ended within 9.1 and 2.9 s |
| | A quantity or stake that is saved as `2,500.00` is refused | True, unchanged. The message names the line and the field | Read, and run with `1.0` |
| | The founders' files misread `2,600` too | 486, whose fix is in their common reader | Read |
| | `--receipts` has one receipt too many after a failed write, or loses some in a power cut | Not tried. The first may be 496 | |
| | A `--receipt` that can't be written fails only after the sending | True, unchanged. A repeat under that ref saves it | Read |
| | TypeScript's `transfer` ignores a `stamp` | True, unchanged. Only `sign` takes it, and `transfer` signs as it sends | Read |
| | TypeScript waits 28 s among many old retries, where Go waits 12 s | Not tried | |
| | A retired table's keys can falsify a referral | Not tried | |
| | The console with receipts of format 1, a change of the table, 2,000 validators, or a holder's coupon or claim | Refuted | Its tests in a browser |
| | The console with convicted validators, wrong clocks, or a change that is only proposed | Not tried | |
| | An outside verifier on a migrated network | Not tried | |
| | With one parallel iteration alone, `upgrade` fails | Not shown | It worked in one run, and eight payments took up to 6 s |
| Network | Several members fill a relay's memory | 594 | Its test |
| | A signing record is used with another chain's genesis | 593 | Its test |
| | A relay whose only fellow is down never leaves its slow start | Mended, under 511 | Its test |
| | A demoted relay with a dead standby is never ready for a new version | 685 | Its test |
| | With 240 refs kept, a simulated run left 615 of 3,600 rows unanswered | The simulator's fault. Its stand-in for a history never said up to which height a ref was unused, so no desk signed again | It left 616, and now none: `TestRandomRefsAreAnsweredInTimeByALedgerThatKeepsFew` |
| | Give-up times that were staggered before an outage all expire | 508 | Its second case |
| | A petition starves beside light traffic | 510 | Read: its fix covers any envelope with no dispatch |
| | A petition is too large among very many relays | 675 | Its test |
| | A dispatch key that is no longer good has a file dropped in silence | Refuted since 509 | `TestALargeFileIsAnsweredThoughItsDispatchKeyHasBeenRevoked` |
| | New relays that can't reach each other stall the chain | 674 | Its test |
| | An observer whose permit has just ended refuses a desk that reconnects for that receipt | True, and meant. Relays still give it, with `--also-relays` | Read |
| | A validator that goes back to an old build just before a new version still counts as ready | True, unchanged | Read |
| | A validator that wakes from a pause of 8 s drops a sound first machine | 690 | Twice in the 201 faults of `twin-roulette`, whose check `no-crash` failed for it |
| | A validator's own port shows a lower final height than its ledger node | True, unchanged. They are two processes | Read |
| | In the case `night-desks` on starved cores, with 29,212 rows unanswered, the checks `steps`, `dates` and `funded` failed | Not traced | Seen once, and the record was not kept. On two cores, with every row answered, only the checks of time failed |
