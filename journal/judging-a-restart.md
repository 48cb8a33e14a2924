# What a restart keeps, who signs it, and who takes it

**The problem.** A restart worked in its own drills, and failed beside ordinary changes of the table (bugs 1485 and 1490 to 1495). The simulator had never played one that declares a loss, since its judge could not go back. It can now, and `-restart.seeds` draws changes of stakes, keys, relays and operators between a backup and the loss of every ledger.

| Question | Options | Why this one |
|---|---|---|
| A kept block whose proof runs on to a dropped table | Set it aside; rewrite the stored proof; or read the proof only up to the base | The first can set aside the only copy of a block. The second must reach logs, checkpoints, volumes and desks' files. The third is one function, and the restart seals the base anyway. |
| Keys that were replaced since the base | List new rows in the restart; or carry the dropped handovers | Rows would rest on the drafter's word, and need a second list of signatures for the later operators. Handovers prove both, with checks that each verifier has. |
| The operators afterwards | The latest; or the base's | The kept ledger may lack the latest as members, or have other keys for them. |
| When to carry | Always; or only if more than stakes changed | Release 0.3 can then still read the commonest restarts. |
| Receipts below the list | Commit to the whole chain; doubt all after any loss; or mark an untraced list | No receipt has a path to such a commitment, so none that exists could use it. Doubting all would void every old receipt after every loss. |
| The mark | A new field; name the first lost block if traced; or name the common height as lost if not | A field breaks older desks. We built the second first, and it made receipts from before each of release 0.3's traced forks unproven. The third passed an undone receipt below a short list of release 0.3. So a traced restart now has an entry that names no block, which is an ordinary one to an older reader, and all others are doubted. |
| A restored backup that meets a restart | Wait for `install`; or take it | It has no record, and has neither voted nor served a desk. Waiting would make every old backup need the restart's file for ever (bug 708). |
| A base far in the future | | It gives up no final block, and yet takes the chain over. So a validator that sees the chain move takes no peer's restart at all. |

No validator's signing rule has changed, so the model is as it was.

## The leads of the test of recovery

| Lead | What became of it |
|---|---|
| A kept block's proof may run on to a dropped table | Mended with bug 1493, and for the base itself with [bug 1834](bugs/bug-1834-bucket-check-fails-after-a-restart.md). |
| An agent runs on after a restart of its cash network | Mended: it ends, and its error names that network's `--genesis`. |
| `--wait 0s` ends the desks' time unseen | Listed, as bug 1498. |
| `--keep` with a ledger that ends before the fork | Mended: [bug 1832](bugs/bug-1832-keep-kept-the-longer-chain.md). |
| A validator with an unused key file counts as absent | By reading, not while it has its handovers: `signHalt` looks for the table's key among all its files. One that has lost those too must first run until it has learned them. |
| `replay-starts/` keeps given-up checkpoints | Mended: [bug 1833](bugs/bug-1833-a-replay-could-start-from-a-lost-chain.md). |
| Archives stay `repairing` if all are lost | Listed, as bugs 1556 and 1587. |
