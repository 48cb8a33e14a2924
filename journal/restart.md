# One signed restart, in place of three procedures

**The problem.** A fork, a restore of every relay, lost signing records and a lost third of stake each had its own remedy, or none. The choice between two histories was a setting that nobody signed, so the receipt of an undone transfer still verified (bug 746). With 40% of stake gone for good, nothing could retire it, since that takes a moving chain (bug 747).

**What we chose.** A handover that the operators sign, within the same chain. [The specification](../docs/specification/restart.md) has the rules.

| Question | Options | Why this one |
|---|---|---|
| The same chain or a new one | A new genesis, as a migration makes | The migration bred 19 bugs, and every draft, permit and cursor would change. As a handover, a restart travels in the files and messages that exist. |
| What Halt signs | The base; or the validator's own tip | With the base it takes two rounds, and a third whenever a desk's receipt moves the base. With the tip it takes one, and anyone can check that the base covers it. |
| Which block is the base | Any ratified block; or only a closing block | After a block of transfers, the closing block would need another electorate than its parent, and that block's batches would have to survive though it has no receipts. A closing block is known from its header, which every proof has. The price is that an attested block of transfers can be dropped. |
| The base's certificates | Carry them; or let the restart stand in | A backup or a bucket has the header, but not its Execute certificate. That was bug 703. |
| A block made for the restart | Replace the base by one that names the new table | Headers would then need no exception. But a ledger that has the base final would have to go back, in the commonest case. |
| Heights | Skip those that may have been used; or use them again | Nobody knows how far a lost chain went, and a gap would break every store. So evidence and proofs of forks end at a restart. |
| A change that is running | Drop it; or complete it | Its joint blocks are kept, and can't be checked without its table. |
| How nodes get it | Only by hand; or from peers too | By hand, each newcomer, lost disk and old backup would need it for ever. Operators can already choose the table. Desks are what must consent, and they do. |
| Lost records | Trust whoever installs; or a nonce | Installing again after a second lost disk would let a validator sign twice. A nonce in the restart proves that the new record is older than the new epoch. |

**`override-record` has gone.** A restart ends the same stalls with the same bound on malicious stake, and says what it rests on. An override after a restore undid receipts in silence. The price is high for a small loss: the owners of two-thirds of stake must each run a command, and every desk must confirm.

**Measured,** in one run each, on four shared cores. With four to six validators, a transfer settled 1.4 to 2.0 s after the last signature. With 40 validators, 16 relays and blocks of 2 s, five with 37% of stake were killed under files of 4,000 payments. The 35 halts took 1.6 s in all, and the draft 0.9 s. The restart was installed on one relay, a transfer settled 3.6 s after the signature, and each of 24,000 payments settled once.

## What we had wrong

- **The parent's iteration.** We first let a base stand in for a tip's parent if its iteration was no higher. Writing the model showed that a sealed child of iteration 5 makes that block final, though iteration 2 was ratified too. The code had been written before the model was extended, and had this flaw for some commits. `spec/checks/restart-wrongly.smt2` now finds the run.
- **Which Halts count in a change.** A table that has retired can halt whole, and cover nothing that its successor has sealed. So a Halt names its signer's latest epoch.
- **`checked`.** A copy that was checked against the lost chain claimed too much of the kept one, and could have paid twice once the ledger forgot its ref. The first cure went by the time of the draft, and so missed what desks sign while they wait for the operators. The second went by the time of signing. Now [`checked` counts restarts](bugs/bug-930-checked-names-no-chain.md).
- **A node that has halted for a fork has the other chain's handovers,** under which its own ledger would not open. Its report now goes by the handovers that fit its blocks.
- **A ledger node on a machine of its own** checks its validator's handovers, and exited at the first restart. Only the recorded network of version 3 has one, and showed it.
- **The news spread slowly.** With the restart installed on one of three simulated validators, the others took 16 s to ask the right peer. A validator now asks at once whoever shows a much later epoch.

## Not proved

The model covers safety. That the chain then moves, and that the base's contents survive, is only tested. A validator can lie about what it holds, and the restarted chain then stalls until the operators restart it again without that file.
