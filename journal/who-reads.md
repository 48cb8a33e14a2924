# Who reads the ledger, and what it shows them

**Problem.** A custodian found its clients' names with `grep` on a competitor's relay. Bug 753's fix let a few large validators be the only relays, but only by their size: a change of stakes could make a broker one again.

## Approved relays

The stake table carries who is approved, and the one function that picks relays and archives passes over the others. So no node has a rule of its own.

| Choice | Taken | Not taken, and why |
|---|---|---|
| A large validator that is not approved | It is a leaf, with more uplinks | To refuse the table. The approved hold 70.3%, so it can't be needed as a relay |
| Relays that carry only votes | Not built. The approved carry all | A third role. Proposers, collectors, anchors, Check votes and desks all go by one set of relays. With 12 among 500, the busiest relay used 0.23 of a core |
| A conviction that leaves the approved short | It goes ahead, down to 37% | To refuse it, which keeps a proven culprit's stake |
| The amendment | Replaces the whole list | Adding and removing, of which a signer can't see the result |

**What went wrong.** Every test of the table passed, and the first test on real processes leaked: the joint table of a change was built afresh, without the approvals. So the largest broker became a relay for seven seconds, and fetched a checkpoint and the history. A check after each plant missed it too, since the broker got only what had been planted before. Search for every plant at the end.

**Figures.** `scripts/approved-relays.sh`: 500 validators on 32 idle cores, 3,000 a second, a change of stakes, and then four approved relays with 30% killed. Three runs had a p99 of 2.81, 2.90 and 2.80 s, and worst waits of 3.06, 3.18 and 3.09 s. Only the twelve had a bond's ISIN on disk or a ledger node, and the busiest leaf got 4 KB a second, all of it consensus. We did not run 2,000.

## Aliases

| Choice | Taken | Not taken, and why |
|---|---|---|
| An account's alias | Reversible, in 35 characters. That limits names to 24 | A hash and a table. The table is state that every machine of a desk must share, and whose loss loses the names |
| The cipher | Adiantum, a published cipher for blocks of any length from 16 bytes, from a library that passes the designers' test vectors | A 32-bit tag as a nonce, which repeats within 65,000 names. AES-SIV and key wrap, whose tags leave 8 and 16 of the 24 bytes. Eight Feistel rounds over AES, which we had first: a model-run review found no flaw, but it was ours alone, and aliases outlive any release |
| A client | The same cipher with 12 bytes of zeros as its check, keyed by the two firms' X25519 agreement | A hash alone, which can't name the client in an allegement. One key for all members, which every relay that is a member would have |
| Which accounts | All but those listed as plain | Those that fit a pattern, where a slip sends the name |
| The gateway | A wrapper of its network. Its state and its messages have only names | Aliases at each place where a message names an account, of which there are dozens |
| Output | Receipts and rows are given names before they are printed | Replacing text in the output, which would change refs, and break proofs and escaping |

An older account of the same name as a new alias would have been added into one line of a statement. So the mapping is one to one, and such an account reads `plain:NAME`.

**Figures.** To show a side with an account and two clients takes 3.9 µs, and took 7.5 µs with our own ciphers. 100,000 transfers into 5,000 aliased accounts, through `serve` and the Python program, took 8.8, 10.7 and 8.5 s on ten busy cores. Each had two movements to book, where those of [the service's runs](serve.md) had one, so the aliases' own share is not known. No node's file had a name.
