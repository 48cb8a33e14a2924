# A review of leads, joint checks and the ledger share

This review was model-run, by a reader that wrote none of the code. It covers [leads](leads.md), `VerifyTogether`, the monitor's timer slack, and version 4's ledger share. **It found no wrong answer.** It is mostly reading: no simulation or devnet was run for it.

| What we tried | Result |
|---|---|
| Two false certificates whose errors cancel | Each after the first has a fresh 64-bit weight from `crypto/rand`, drawn after the claims are fixed. Each sum is checked for its subgroup before it is weighed |
| Taking that subgroup check out of `VerifySums` | Nothing in package `bls` tried such a sum there. `TestSignaturesOutsideTheSubgroup` now does, and fails without the check |
| Certificates of several electorates in one check | Each run of them has its own keys. Now tested |
| A key outside the subgroup | Founding, a new home and `verify` check the genesis. Newcomers and rotations pass `VerifyProof`, also in a handover. A restart adds no key. `Redo` and `Recall` take only what has passed |
| A lead that pairs a true block with a false certificate, or the reverse | One failure refuses both. `Core.verified` is set only after the pairing, and names one decoded certificate by its address |
| A lead that holds news back | The leaf's own timer and the other uplinks end that. No signing rule changed, and a vote that is put off is only not signed, so an attested iteration 0 is as safe as before |
| A false `Choice.Last` | It is kept only for its sender, who verifies it when reminded |
| The wrapped `pthread_create` | A small program with that file runs without cgo, dynamically, statically and under `-race`. `tidewater` links with the release's static flags, and starts. Not tried: arm64, the container, and the release script itself |
| The share from version 3 to 4 | With the defaults and 100 equal stakes, nodes need 42, 42 and 38 signers before, during and after the change, and a receipt 37 throughout. Now tested, as are the lowest parameters. Version 3's formula is the same as before. TypeScript reads the same, and the console's bundle is current |
| The judge's excuse for given-up blocks | It needs a real quorum of Ratify, and a signer whose own history lacks the restart. That is as narrow as it can be |
| The budget's wait for a guest | A link is still held to a leaf's quota meanwhile. A stranger's excess in a run's very last interval may go unreported |

**A wrong guess.** A joint proof asks both tables for the older `check_stake_percent`, but nodes ask the newer table only for its own share. So a change that lowered the percentage and moved stake could make a final block with no valid proof. No ledger makes one: an upgrade has its own track, and never shares a change. Whoever merges the tracks must mend `proofThreshold` first, in both languages.

**Two things are left as they are.**

- A rotation's consent is checked against the sum of the present and the new key, before the new key's proof. So there one unchecked key does reach the pairing. It can never enter a table. To pass even the consent with it, and so get another refusal than an older build gives, one would have to invert a pairing. That is an argument, and no test.
- If `check_stake_percent` is under 37, the move to version 4 can add relays with no change of parameters, and so has only the short turn. If other amendments wait, it may be withdrawn and proposed again before those relays are ready.
