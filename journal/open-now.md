# Open then is not open now (bugs 1455 to 1458)

**The problem.** A step's receipt proves the past, and three places each took it for the present by a rule of their own: a repeat's first receipt, the tally of statuses, and a count of nodes in an inquiry. And "fresh" rested on one clock, and on a timetable that validators didn't always keep.

We wrote the property first: a liar under a third, a node that is cut off or a slow desk clock leaves each read the same, or makes it fail. On the old client it failed in all seven of its worlds, for repeats, `Void`, `Status`, `LookUp`, `Used`, `FirstUse`, `Await` and `Feed`. Its first liar showed nothing for `Status`, since the honest node behind it refused to answer a call with no time.

## Who may say "open now"

Only `statusTally`, from credible nodes that say so at or above the floor, or the member's history read to a fresh head.

| For a repeat's step | Why not, or why |
|---|---|
| Compare the relay's height with the floor | A new client has no floor, and a liar gives any height. |
| Wait for the step from credible nodes on their streams | Each envelope would go to a third of stake, and no relay answers a forgotten ref. |
| Confirm every step | A file of a million new dated trades would be asked about a million times. |
| **Confirm only a step that may be from before the call** | Chosen. A step is new if it has the very signature that this call has made, which takes no clock, or if its block is above the floor and dated after the sending. |

A caller with no key can read neither statuses nor a history. It submits its copy to credible nodes, which answer with the status.

## Two clocks

| Option | Why not, or why |
|---|---|
| Have each node judge each of the client's calls | Several reads ask no node, such as `LookUp` and the gateway's. A read of many calls would wait a block for each. |
| Go by the latest of the nodes' clocks | One liar would make every read fail. |
| **Nodes give their time in each acknowledgement, and stake decides** | Chosen for Go: one test in one place, and no further call. The desk's own node can object alone. Others are overruled by credible nodes, or by more stake. |
| **Have one node show a block that is fresh by its own clock** | Chosen for TypeScript, which keeps no links. It costs a call for each read. |

A desk's observer often shares its machine, and so its slow clock. So a node also counts on from the time of its newest block, less the tolerance. That covers a chain whose time is ahead as well. Some tests date a block a minute ahead to keep it fresh, which this rightly broke, so their chain turns it off.

**What is left.** Faults that come together: a slow desk clock, with a liar that outweighs the honest nodes in reach, or in TypeScript answers first, while those are cut off. And if the node's clock is as wrong as the desk's, or the chain's time is far ahead, a read can be old by the tolerance and the time to decide a block.

## The timetable

We expected one hole, the cap on a slot. The judge's new check found [a second](bugs/bug-1457-a-block-opened-while-its-parent-was-fresh.md) in its first run.
