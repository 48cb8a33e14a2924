# A signature says when it was made (bugs 247, 112, 272)

**The problem.** On 40 starved validators, the block after two emergency blocks was dated 10 s back. It held payments that were sent 9 s after eight trades had given up, and revived them (247).
And when most clocks were equally slow, their poll outvoted the right ones, and a transfer counted as of a day that had ended (112). In both, only validators' clocks stood between an instruction and a time before it was sent.

We forced 247 in the simulator by dropping candidates until two emergency blocks were final. No height lasted long enough to count as a stall. So the next proposer took the failures for a sign of slow clocks, and kept to one interval after its parent.

**The rule.** Each signer puts its own clock's time in what it signs. A block that is dated over the tolerance before the latest of those gives the instruction no outcome.

| Option | Why not, or why |
|---|---|
| Always jump after an emergency block | Mends 247's course for honest proposers. Not 112, nor a faulty proposer. |
| One time in the part that all signers sign | A draft's time would be that of its drafting, and not of the last signature. |
| Check refuses a block that holds anything signed too late for it | Nothing is ever skipped. But one instruction from the future would keep its whole batch out, and the rules for claims, doubles and canvasses would each need an exception for such batches. |
| The ledger keeps early instructions until their time | Needs state, a quota, and signatures from an earlier block. |
| **The ledger skips, and the relay batches again** | Chosen. Safety is one line that reads no clock. A fast desk harms no neighbour in its batch. |

Only the last was built. Three things keep it from costing time: the proposer dates its block by its contents, a candidate that could have done so within one interval is refused, and a skipped instruction waits in its relay's queue until the chain's time is near.

**What it costs,** in the simulator:

| Case | Before | After |
|---|---|---|
| Every quorum needs 15% of stake that is two minutes slow | The chain's time falls over 35 s behind | It never falls 35 s behind in five minutes. In the first, no transfer waits 10 s |
| A bare quorum restarts with clocks five minutes apart, 30 seeds | First receipt within 5 s, backdated | Three seeds take 5.5 to 6.5 s |
| A stall of 20 s ends, and every quorum needs a slow clock | Receipts are prompt, and dated before the stall | Transfers are late until the clock is set or stake returns (272) |

The last is a choice of the stall over the wrong date. [clocks.md](clocks.md#no-protocol-can-do-without-an-assumption) shows why the slow validator can't accept the jump. Each signer also adds 6 bytes to a body.

**What we had wrong.** We expected the first case to become a stall, and wrote its test as one that fails. It got better: a proposer with a slow clock used to repeat its parent's time, and now adds an interval, since its block's contents need that.

## The dispatch

A signature made long before the sending protects only from its own time. So an envelope may carry a sending signature, by any key of its sender, and the ledger skips it by the same rule.

Our first design made that optional and nothing more. But a faulty relay can take an optional signature off, and a faulty proposer then dates the block as it likes. The authorising signature itself must say that a dispatch is needed.

| Option | Why not, or why |
|---|---|
| Always demand a dispatch | `cosign --submit` by anyone, and a plain HTTP call, would stop working. Every node would check twice the signatures of a lone transfer. |
| Skip a bare instruction whose signature is old by the block's time | The block's time is what is wrong, and beside it the signature looks new. |
| A time of 0 demands one | Programs that call `Sign` without a time would all be refused. |
| **A time of 1 demands one** | Chosen. No body changes, and a signature that gives the true time does for both. |

## A draft with no key

Whoever submits with no key can't sign for the time.

| Option | Why not, or why |
|---|---|
| A dispatch that nobody signs | Any relay could date a copy ahead and have it skipped, or take the date off. |
| The relay that takes it in signs the time | In bug 112 its clock is among the wrong or the outvoted. |
| **The client withholds it** until it has verified a final block dated at most the tolerance before its submission | Chosen, and the only one built. It needs no honest node, and no new bytes. The client did this already for what had expired. |

It also covers a dispatch that a faulty relay takes off. On a healthy chain that block is final already, or will be before the next one opens. The price is that a stalled chain gives no receipt for a draft that is sent again, though it has settled. `status` still does.

**What is left.** A program that calls the API itself must keep the same rule. And any key that the member has ever had can date a copy that it holds, since relays check signatures without the ledger's state.
