# From format 1 to format 2

**The problem.** Refs, histories and the settlement clock change what a block does, and nearly every stored byte. Stored data must still open, whole.

| Option (argued) | Why not |
|---|---|
| Keep format 1's rules, and switch at a height | Two ledgers in the code for ever, one of them with known wrong endings |
| Replay the old blocks under the new rules | They would give other outcomes than the receipts that desks hold |
| **A new genesis that continues the old chain** | The network must stop for it |

We took the last. An archive reads format 1's checkpoint and stored outcomes, and executes nothing. From them it makes a bundle: the genesis, the opening state with every used ref's floor, and each member's history. So an old ref gets its old answer through the same feed as a new one, under the new table.

- **Archives must agree,** though they stop at different heights and hold different checkpoints. So the bundle ends at the last block in which anything happened. The operators compare chain ids.
- **A bundle that is too short would undo a transfer.** So each home checks that neither its blocks nor its signing record know of anything later.
- **It can be killed at any step.** It first shuts the old build out of every directory, and replaces the genesis file last. A test cuts it short at each step in turn.
- A copy of a bundle that lacked one file would have lost old history without a word. It now lists its files.

**What is left.** Peers [now serve](bucket.md#the-history-from-before-a-migration-and-the-days-books) the old chain's outcomes. The tests migrate a devnet of four validators. Nothing larger has been tried.
