# A model-run review of early closing, deputies and approved builds

## Early closing and deputies

No fork, replaced attestation, false conviction or lasting stall was found. The code was read against `spec/model/early.smt2`, and its guards are at least as strict as the model.

- The model assumes that no tip falls across records. That follows by induction from its own claim: a validator that has returned signs only above all that it has forgotten. This is an argument, and the solver has not checked it.
- The models of handovers and restarts have no early votes. The code keeps those out of changes, and a restart goes by tips, which are as before.
- An early vote and a Ratify for the parent's rival are no evidence, since the first shows only in the record. No promise rests on that.
- A faulty proposer needs only a validated block, and no longer a ratified one, to spoil a higher iteration's seal. The emergency block ends that as before. No attack in the simulator aims at it.

**The tests missed most guards.** Of 23 one-line faults, the tests of short blocks and of package `consensus` noticed 5. They now notice 15, among them a closing block that is ratified though its parent is dated 1,000 hours ahead, and early votes in a change.
Six of the other eight are covered by a second guard, or change no vote that matters. Two have no test: `IsPaced` for `MayBePaced` after a nonce in a joint block, and the retry for rivals of different electorates.

By its draws, half of the seeds with liars have a gap that can vary, and a tenth have deputies. The others' seeds and `sim attacks` have neither by default. `tidelab sim --short` gives every seed both.

| Run, once each | Result |
|---|---|
| 2,100 seeds with `--short`: 600 with liars, 600 with rivals too, 400 with changes, rivals and grey faults, 300 with changes and no liars, and 200 from version 3, of which 102 upgraded | Three failed, as below |
| `sim attacks` with 100 validators, 250 ms and no clients, 84 seeds | 6.5 s at worst |
| The simulator's tests of restarts, records and flaws, with 250 ms as the default | They pass |
| Eight processes of `76608ced` at 250 ms got two new builds, and went to version 4 at 100 transfers a second. One after another was killed meanwhile, and all at once at least twice | No broken promise, and 5.7 s at worst, on a busy machine |

One seed was [bug 1219](bugs/bug-1219-the-naive-ledger-put-a-cycle-off.md), and one was bug 734. In the third, a validator that was 3,000 times slower had lost a handover in a power cut. It had not checked that again after 16 s, so it took a new relay for a stranger, and left it unread for 0.6 s. The judge forbids that. It is not mended, and has no test, since the seed has gone another way.

## Approved builds

Bugs [1215](bugs/bug-1215-a-barred-builds-verdict-was-signed.md), [1216](bugs/bug-1216-a-silent-relay-was-barred-unawares.md), [1217](bugs/bug-1217-a-restart-ousted-canaries-unawares.md) and [1218](bugs/bug-1218-a-barred-standby-counted-as-ready.md) are mended. Early closing gives a barred build no way round its guard. A relay that loses its disk stays barred once builds are listed, and a canary's trial starts again.

The first list takes each relay's word, so one relay can get any name into it. Those who sign see the names. The simulator's ledger nodes name no build, so no seed tests these rules.

## `lineUp`

No fault was found by reading. A relay that is down keeps its reserved place, and the next in line stands in, which is usually a batcher. That matters only if every batcher lies while other relays are away too, which is over 30%.
