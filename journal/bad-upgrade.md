# A bad upgrade: ledger nodes that compute wrong results

A bad upgrade is one way in which stake drops out. We had rehearsed only a build that crashes, which is the kind one.
A build that runs and computes wrong results is worse, because every node that has it is wrong in the same way, and they vouch for each other.

So the bench and the simulator now have one: `miscompute` in [faults.json](../docs/bench.md). It refuses every transfer that would open a position, so its receipts and its positions are really wrong.
[operating.md](../docs/recovery.md#a-bad-upgrade) has the ways back that came of this.

## The flaw must go by the block

A build that is simply wrong from its start finds itself out. It replays the blocks since its checkpoint, gets other results than the chain has, and exits before it has signed anything.
The worst flaw is one that no earlier block shows, and that bites once the build is everywhere. So ours applies to blocks that are dated after the fault, and the fault restarts nothing.

## What happens

| Ledger nodes with the flaw | What the chain does | Who raises an alarm |
|---|---|---|
| Under 37% of all stake, and enough of the rest agree | goes on, with right results | those with the flaw |
| So many, or so varied, that no results have a majority of ledger nodes' stake | stalls, with nothing wrong in it | nobody |
| A majority, with the same results. If the flaw is in what closing blocks do, 37% may be enough | **goes on, and gives wrong receipts** | those without the flaw, and observers |

We had expected the last case to halt, and it doesn't. Nothing inside the network can tell: every check that a ledger node makes is against its own results. Only an observer on another build, or a desk's own books, will notice.

## Half and half stopped the chain for good

*The rule that this section chose was not enough, and is gone. [Bug 7](bugs/bug-7-two-builds-and-a-cut.md) has what replaced it. A certificate now needs about 42% of stake, where this page says 37%.*

A certificate needs 37% of all stake, and ledger nodes have 75% or more. So in the middle of a rolling upgrade both builds can have enough. That window is narrow at 75%, and runs from 37% to 63% where every validator is a relay.

Collectors then made two Execute certificates, for two closing blocks of one height and iteration. The Once rule lets a validator ratify only one of them, and a closing height has no other iteration to move to.
With ten equal validators and four of the eight ledger nodes flawed, 1 seed of 40 split the validators so that neither block had a quorum. No build could have ended that. In other seeds the flawed half won, and the sound half halted.

| Way out | Why not |
|---|---|
| Operators override the records of one side | Those validators sign twice, which is evidence that costs them their stake. And it is safe only below a third. |
| Give a closing height more iterations | It changes the signing rules and the receipt, for a case that can be prevented. |
| Raise `check_stake_percent` to 38 | The relays' share depends on the table, and is often well over 75%. |
| Collectors always wait for a majority of ledger nodes' stake | We built this first. It is 37.5% with the default shares, but 45% where relays hold 90%, and every block would wait for that. Six stories failed, in which exactly half of the ledger nodes carry the chain. |
| **They wait for that majority once they have seen a rival vote** | Chosen. It costs nothing while ledger nodes agree. |

Two majorities must share a ledger node, and an honest one has only one result for a block. What a verifier accepts is unchanged, so no receipt, rule or proof of safety is touched.
A liar can make collectors wait for the majority at will. `spec/checks/shares.smt2` proves that it is there whenever under a third of stake is faulty or gone.

It is a matter of chance, and not a proof: a collector may get all the votes of one half before any of the other. With eight ledger nodes that did happen within 100 seeds, and the flawed half won.
A deadlock takes it at two collectors, one for each half. With hundreds of ledger nodes, either takes a partition between the two builds.

## Going back from wrong receipts

No receipt may be reversed, so the wrong results are now the ledger. The old build can't be simply put back: it replays a wrong block, disagrees with the chain, and refuses to start.

| Way | |
|---|---|
| Cut the chain back to the last right block | Reverses receipts, and right ones too. |
| A new protocol version that drops the flaw | It needs a chain that moves, and so more wrong receipts until 90% is ready. It also needs a new build. |
| A switch that makes a ledger node believe the chain over itself | It has only hashes, and can't get the positions from those. And it would switch off the one check that found the fault. |
| **Let a checkpoint pass, and start the old build from it** | Needs no new code, and takes minutes. A checkpoint is verified against the chain's hash, and not by replay. It fails if the flaw also affects blocks without instructions. |
| **A mended build that keeps the flaw for the blocks that have it** | Always works, and is needed in the end anyway, since observers replay the chain from its start. |

The mended build ends the flaw at a *time*, not at a height. Blocks above the final one may already have an Execute certificate, or some validators' Ratify votes, and other results for those would split the validators as above.
No operator knows the highest such block. But each is dated before the ledger nodes were stopped, and after a stall every new candidate is dated by the clock.

## What it doesn't cover

- Wrong receipts are put right only by new instructions between the members concerned.
- The rehearsals use four validators, and the simulator ten or forty. The mended build is rehearsed for ledger nodes, and not for observers.
