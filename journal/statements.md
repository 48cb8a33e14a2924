# A statement's proof: one hash for each member, at each checkpoint

**The problem.** A receipt proves a transfer, but a member's positions were one node's word. An auditor needs to know that each is true and that none is missing, and must learn nothing of other members.

| Option | Cost to a relay | Why not, or why |
|---|---|---|
| A tree of buckets, updated at every block | 0.010 core and 8 MB, in an earlier prototype that only hashed | It proves any height at once. But it adds 6% to a relay, on the way to every receipt, and must be undone with a block. |
| At each checkpoint, a salted leaf for each account | three hashes for each of a million accounts; we estimate 0.005 core | It would let a member show one account alone. Not built. |
| **At each checkpoint, one hash of each member's list** | 0.002 core, measured | Chosen. Completeness needs no argument, since the list is hashed whole. |

A checkpoint already goes through every member's book, off the path of a vote. It now also encodes each book as a list that a desk can read without the ledger's tables, and hashes that. In `BenchmarkBlocks`, with three million positions,
a checkpoint's share of a transfer went from 474, 595 and 628 ns to 797, 1,028 and 824 ns, in three runs side by side on a busy machine. That is about 120 ms for each checkpoint, or a little over 1% of a relay's 0.17 core.
Executing and the live heap did not change.

**Nothing is kept in memory to serve one.** Holding the ledger as it was at the checkpoint would take a minute and a half of undo logs. Instead the checkpoint's file ends with a table of contents, and a statement is read from there.

**The state hash has two steps.** It used to cover the running hash directly, from which all salts are made and which no desk may see. Now it covers the holdings' root beside one hash of all the rest.

**The price.** A statement is as of a checkpoint, so one that covers the present takes up to 96 s. Nodes keep two checkpoints, so a past day's closing can't be proven later. A statement shows all of a member's accounts or none.
And that a list of *movements* is complete is still a node's word: two proven statements show only that the movements between them add up.
