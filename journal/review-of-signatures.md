# A model-run review of hints, short weights, and checkpoints beside blocks

The reviewer wrote none of this code. It found no wrong answer, and one way to get honest relays banned: [bug 1011](bugs/bug-1011-hints-passed-on-to-an-older-build.md).

## Hints and weights (`d34d82a1`)

| Question | Answer |
|---|---|
| Are weights secret and fresh? | Yes. Every equation, for desks and for batchers, comes from one pool, whose ChaCha8 is seeded by `crypto/rand` and never rewound. No seed of a node or of the input reaches it, and a half that is checked again gets new weights. `TestNoWeightComesTwice` |
| Do 64 bits do? | We kept them. Whatever the other weights are, at most one value of a wrong signature's own makes the sum vanish. It is drawn after the signature is fixed, and each failed try costs a millisecond at the door, or a ban. At a million tries a second one would pass in 580,000 years |
| Does a hint change a verdict? | No. `TestEveryVerdictIsTheLibrarysWhateverTheHint` crosses 27 encodings as key and as R (small order, mixed order, not canonical, no point) with a right and a wrong s, and up to 8 hints. Alone and among others, with the lanes and without, each verdict is that of the library's ZIP-215, which `76608ced` uses too |
| Is it the libraries' arithmetic? | Each operation on the field and the curve is. The buckets and Booth's digits in `sum.go` are ours, and tested at every width |
| What do wrong hints cost? | The square root that they would have spared. A forwarder can spoil them too. They can't reach a verdict, a digest or a disk |

Halving is dearer than the old way if many signatures are wrong. µs an envelope of two signatures, among 2,048 of 120 members, as the least of four runs on a crowded machine:

| Wrong | None | One | Every other | All |
|---|---|---|---|---|
| Halving | 16 | 38 | 504 | 400 |
| Each alone, after the whole has failed | 16 | 103 | 137 | 102 |

We left it. The door charges such an envelope 2,000 µs, and checks a stranger's eight at a time. A forging batcher is banned and barred.

## Hashing in pairs (`99b65acd`)

Taken out: it [gained 1 to 2%](serial-lane.md#hashing-in-pairs-built-and-taken-out).

## Checkpoints beside blocks (`26468f94`)

By reading: `Write` is the only way that a block changes a position, and it logs the change at once. An undo log only grows, and that of an undone block is never recycled. Reading a book moves nothing in it, and the instructions in hand keep no pointer to a cell. A block that ends releases whoever waits for it.

- `TestACheckpointIsTheSameThoughBlocksAreExecutedAndUndoneMeanwhile` cuts checkpoints while random blocks are executed, undone and committed. In one run 70 reads were made in the middle of a block. The race detector finds nothing.
- The simulator's two tests of many seeds passed, and so did 150 new seeds with `--changes --rivals --grey`. But it has one thread, so no read falls within a block there.
- Six tests of `internal/node` with failing, old and empty disks passed.
- Four real validators took 240,000 rows at 4,000 a second, with a checkpoint interval of 8, and all lost power once. No answer was wrong, and the positions agreed. **30,436 rows were late,** by up to 38 s. The network and its desks shared three cores with other work, and rows were sent up to 7 s late, so this says nothing of speed. We did not repeat it on idle cores.

## Changes to tests

| Commit | As strict? |
|---|---|
| `0b8b6b3f`: simulated operators retract a change | Yes, for the promise as bug 681 left it. They retract only after a minute, and only if the simulator itself keeps the new relays down or lying. Any other stuck change still fails |
| `e017886f`: the handover study brings new relays back | Weaker, by just what bug 681 gave up: the change need not complete while those relays are away. Waits are measured before they return, and every change must then take effect. Bug 244's marked test got 30% more load, which we did not examine |
| `89fed9d9`: `--declare-loss` | Yes. That draft is only left lying about. The later ones have no such flag, and no receipt may be lost |
| `95af9313`: more load for bug 286 | Honest, and the bug is open. At 20 times the cost the worst wait is 5.6 s with a small memory of refs, and 3.5 s with the default. At 30 times it is 13.2 s with 95 rows late, against 5.5 s with none |
| `57c86e6e`: the new ledger share | Weaker in one place, by [design](slack.md#version-4-half-of-the-relays-stake): in version 4 a receipt outlasts the disks of 35% of stake, and no longer of 40%. The manual says so, and version 3 keeps the old test. Bug 105's test lost its mark, which is stricter. Bug 130's now runs only in version 3. Its table passes in version 4, and nobody has looked for one that fails there |

`57c86e6e` also changed the product: the origin's checkpoint has no time. Every node takes it so, and the test still wants 24 heights between checkpoints.
