# Recovery deletes nothing that is sound

**The problem.** Recovery assumed that whatever a validator drops, others still have. Two cases showed that to be false. A bug that
makes a state unreadable strikes every validator at once: after a DvP took a member one position past the limit, all four nodes
of a pruning network deleted their checkpoints and stood at height 0. And an archive may hold the only copy: one flipped bit
made it delete every older segment.

**The decision.** There are two kinds of bad data. What fails its checksum is this disk's fault, and is fetched again. What passes
its checksum and makes no sense is our fault, and stops the node. [storage.md](../docs/storage.md#when-something-is-wrong) has the rules.

| Question | Considered | Chosen, and why |
|---|---|---|
| A torn or damaged last segment | Cut it at the first bad record, as before | Leave it, keep its sound records, and begin a new segment. A torn write and old damage look alike, and cutting lost up to 16 MiB of confirmed blocks. The price is one more file for each torn write. |
| Finding the records after a bad one | Search for the next valid checksum | Only follow the bad record's length. Desks choose some of a batch's bytes, so a search could find a record that one of them planted. |
| A corrupt block above the checkpoint | Drop all blocks from there on, as before | Keep them. The ledger restarts below the store's height, and appending a block again repairs it if need be. |
| The log ends below the checkpoint | Always give up the history, as before; or always leave a gap | The checkpoint's file says whether it was imported. Always leaving a gap would have a validator that crashed during a jump fetch the very blocks that it meant to skip. |
| Limits when restoring | Check them, as before | Don't. The state's hash is already checked, so the only state that they could refuse is one that everyone holds. |
| Damage that nobody reads | Wait for a reader, as before | Scrub. By the time a desk asks for an old receipt, the other copies may be gone. |

**What it costs.** The scrub reads at most 4 MiB a second. A missing segment is noticed at the next start, but a flipped bit in an old
one only when the scrub or a reader gets there: a pass over a terabyte takes three days.

**The ref log.** At first it was still cut at its first corrupt entry, on the argument that the rest can be recomputed or fetched. That fails
on a network that prunes: one flipped bit in each relay's log, even years apart and at different places, and all are cut once they are read,
with no blocks to recompute from. Now the end is [set aside](../docs/storage.md) until the log has grown back. Patching the one entry
in place would spare the copy and the long fetch, but needs a second file that every read consults, and a request for single entries. So
when all relays are damaged at once, nothing is lost, but the repair is by hand.

**Evidence.** It was kept in a log like the signing record's, which gives all of its records or none. That is right for votes, where a part is
worse than nothing, and wrong for proofs, which stand alone. Each now has its own file. Salvaging one log would still lose all after a damaged length.
