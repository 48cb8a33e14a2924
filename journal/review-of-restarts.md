# A review of the restart's core

A model-run review, by a reader who wrote none of it. It covers the model, Halt, the draft, signing and installing, and the cap on `checked`. Desks and ledgers' storage were reviewed apart.

## Found

The code follows the model's rules for Halt. The gaps lay in what the model assumes.

| Bug | What |
|---|---|
| [925](bugs/bug-925-signers-took-the-drafters-word.md) | Nothing checked that the base was ratified, so one operator could have had the others certify any results. |
| [926](bugs/bug-926-an-old-fork-was-taken-as-common.md) | A fork that was older than the halt files went unnamed. |
| [927](bugs/bug-927-a-second-halt-undid-the-first.md) | A second halt could undo the first, or panic. |
| [928](bugs/bug-928-drafts-without-a-time-after-a-restart.md) | Signatures without a time were believed too soon, or never again. |
| [929](bugs/bug-929-a-restart-claimed-too-much.md) | It claimed to withstand 66.7% of liars, and an old draft cut the desks' wait. |

The manual had no way back from a halt by mistake. Removing the signing record lets the validator vote again, but a later draft then counted its old Halt, at height 18, towards a base of 86. Replacing the keys voids that Halt, and the manual now says so. We did not make the draft look for a halter's later votes: a certificate need not have them, so it would promise nothing.

## Tried on real processes

Each ran under files of payments, which were all sent again afterwards, and each had settled once. The backlog was its own load.

| Run | What happened |
|---|---|
| 0.2 made the network, and 40% was killed | The survivors restarted it in version 3. 0.2 refuses a halted home. The 40% came back on 0.2, before the restart and after it: nothing settled by it, no alarm, and six transfers took 0.5 s or less each. |
| 15 validators with leaves, 36% killed during a change | Twice with the change proposed, and twice with it started. A transfer settled within 3 s of the install. |
| 40% killed with 10,880 of 16,384 due payments settled | The rest settled after the restart. |
| The only relay with the best ledger vanished after the signing | The chain stalled, and the status named the blocks. A second restart, from a lower base, was refused until the loss was declared. |
| A remote ledger node and its standby held blocks that were given up | Both went back by themselves, and the standby then took over. `halt` now warns that such a ledger is not in its file. |

## Left as it is

- Only `restart sign` enforces the desks' wait and the single signature. A node can check neither.
- A liar can stall a restart, by claiming blocks that it then withholds. That costs a second restart, and no receipt is lost in silence.
- A validator on a snapshot that was rolled back unnoticed signs a false Halt, and counts as a liar.
- A signature without a time, whose expiry is over 32 days after it was made, can have its `checked` believed too soon.
- A signature's time stands for when its `checked` was found. A program that checks before a restart and signs after it defeats the cap.
- The simulator's random runs have no restarts.

## Changed tests

`TestEitherChainOfAForkCanBeKept` replaces the tests of the longer and the shorter chain. It is stricter: it keeps either chain, wipes no disk, and asks that every validator serves and votes. The simulator's judge forgets votes above a base, but first fails if a final block is given up without a declared loss. Nine mutants of `scripts/mutants/restart.go` were run, and each was killed.
