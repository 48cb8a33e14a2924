# A read is fresh, or it fails (bugs 719, 569, 737)

**The problem.** Over 20 s after a transfer was confirmed, an observer that was cut off called it unknown, gave the old holding, and showed a suspended member as active, all with status 0. That was the fifth bug of its kind (436, 437, 569, 698, 719), and each fix had added a guess:

| Guess | Where | What got past it |
|---|---|---|
| A silence of 4 s is a pause, so doubt for 8 s | the ledger node | A cut |
| A silence of 0.5 s is a short pause, so wait 1 s | the same | A shorter pause, or a slow catch-up |
| No word from any relay is a cut, and any word is a stall | the observer | A relay that was cut off too |
| A block of the last three intervals is recent | a new gateway | Up to three blocks |
| Wait 5 s for a new block, and then warn | five commands | Every other command, both clients, the gateway and the API |

**The cause** was our own rule that reads must work in a stall. A node can't tell a stall from a cut, so under that rule it must sometimes answer when it is cut off.

## Options

| Option | Why not, or why |
|---|---|
| Ask a quorum at each read, as etcd's ReadIndex does | Hundreds of calls on a large table. Not built. |
| Put a nonce in a block for each read, as a node does at its start | Needs no clock, but takes a whole block for every read, and room in it. Not built. |
| Count a relay's word only if it reports over a third of stake | Another guess: that report can be old. Not built. |
| **Compare the block's certified time with the time of asking** | Chosen. `status` had done it since bug 569. |

**The rule** is `access.Moment`. No block opens before an interval after its parent's time. So a final block whose successor was not yet due when the caller asked has everything that anyone held a receipt of. The interval is the least that the parameters allow, so the rule stays safe if blocks come to pace themselves more slowly: a read then waits longer.

The clients verify such a block, and take no answer from below it. They tell the nodes not to judge, since otherwise each page of a listing would wait for a block of its own. For any other caller the node applies the same function.

## What we had to get right

- **Receipts come first.** A status or an admission is asked for at once, and waits only if the answer has no proof. A feed gives its pages, and waits only at its end, so a closed statement never waits.
- **Sending reads stale.** The ref check vouches only up to a height. One exception is the search for a counterparty's waiting side, since a stale one would leave two sides unmatched. The other is the calendar for T+N, which we first got [wrong](bugs/bug-880-t-plus-n-by-an-old-calendar.md).
- **The gateway can't wait at each turn.** With blocks slower than their interval, the newest is never fresh for *now*. So each message remembers when it came, and a query waits until the final block is fresh for that.
- **`final_time_ms` is left out for our own clients.** Release 0.2 compares nodes' pages field by field, unknown ones included, so nodes at different heights would have ceased to agree.
- **The genesis block is never fresh.** Its date can be anything, and the chain doesn't wait for it.
- **A joint block gets no interval,** since its successor may go by a shorter one.

## What it costs

Reads fail in a stall, or while the chain's time is over 10 s behind the reader's clock. `--stale` gives the old answer with its age. On a healthy chain a read waits only if it begins while a block is under way.

`tidewater members`, 60 times on a devnet of four on loopback, with 2 s blocks, old and new in turn on four cores of a shared Intel Xeon:

| | Median | Slowest |
|---|---|---|
| Release 0.2, which made no check | 51 and 49 ms | 65 and 63 ms |
| With the check | 44 and 45 ms | 48 and 61 ms |

So on loopback the cost is lost in the noise. Across regions a block is under way for longer, and a read can wait for all of that. [The review](review-of-fresh-reads.md) measured that.

**What is left.** A reader whose clock is slow can get an answer that is old by as much. It still takes nothing from below a block that it has verified.

## The test

`TestEveryReadIsFreshOrFails` runs four validators and an observer as processes. A desk makes six kinds of change without pause. 44 kinds of read, through the commands, both clients, the API and the gateway, each trust one node that is paused, killed, cut off, or stranded with another.

With 25 faults, 6,692 reads were answered, none of them stale, and 948 failed. With the rule switched off it fails within 4 s, before the first fault: even a healthy node is behind another for a moment.
