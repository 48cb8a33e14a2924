# How desks take a restart

**The problem.** [A restart](restart.md) may undo receipts, and rests on the operators' signatures in place of a quorum's. No desk may be carried past one in silence, whatever it has cached and whatever a node withholds.

| Question | Options | Why this one |
|---|---|---|
| When a verifier believes a restart | All of it once it is confirmed; or its refusals at once | Until the owner confirmed it, `verify` would go on passing the undone receipts. A refusal misleads nobody, so the restart is saved at once, and only the new table waits. Since [bug 1485](bugs/bug-1485-a-revoked-key-signs-a-restart.md) that refusal says "unproven", and a client first asks the relays. |
| Where the confirmation is | In `handovers.json`; in the cache; or in a file of its own | The manual tells people to copy handovers from anyone, and to delete the cache at will. |
| A restart that is confirmed and missing | Carry on; or believe nothing | Otherwise a lost `handovers.json` and one node of the old chain would bring the undone receipts back. |
| A client that is running | Unwind its floor, tails, open trades and refs; or stop for good | The rule above means that a confirmed client has verified nothing before it has the restart. So no client has anything to unwind. |
| Several restarts | The last id covers the earlier; or confirm each | A desk that missed the first would never hear of its loss. |
| A gateway's state | Refuse any that read above the common block; or compare the member's history | Most members lose nothing, and most restarts lose nobody anything. The root of the history says exactly who must replay. |
| How an observer finds it | Its own search among rival handovers; or its forwarding client's | The client has that search already. An observer that has halted for a fork runs no client, and reads the file that `restart confirm` has written. |
| What "lost" means | Every receipt that is given up; or what the kept history lacks | Both sides of a fork settle mostly the same transfers. A desk that reversed those would be wrong. |

## What we had wrong

- **A client stopped only at its receipt.** One that had not met the restart sent its instruction, which settled, and stopped as it verified the answer. That instruction may rest on a receipt that is undone. Waiting for a block before each first sending would cost a round trip for ever. So clients name their last restart in a header, and a node takes nothing under another.
- **A proof was to be judged by its first header alone.** A faulty build forks the chain at a closing block, so the wrong receipt's own block is common to both. Its child, which has the results, must be kept too.
- **A gateway that has lost nothing can still miss settlements.** Its cursor lay above the base, and the new table uses those heights again. It now goes back to the base.
- **We expected the cache of refs to need the restart's id.** It doesn't. It claims no height until a proven page continues it, and is thrown away if none does.

The [review](review-of-desks-at-a-restart.md) found more.

## Figures

`restart lost` with 990,000 undone transfers, once each, on four cores of a Xeon that it shared with four validators: 11 s from a CSV export, 16 s from one in JSON, and 107 s from a file of receipts. Each took 1.1 to 1.3 GB, since it keeps what may be lost in memory. With 1,000 each took under 0.2 s.

## Limits

A desk can list only what it has a record of. A verifier that has never been given the restart can't know of it. A row of an export names no table, so a restart before the last is applied only to rows up to its own date. A cursor of Go's `Feed` or of the bare API is a number, so its owner must take it back to the common height. A caller of the bare API that leaves out the header can send nothing, but can read. The console has no owner, so it names the restart under a proof, and doesn't stop.
