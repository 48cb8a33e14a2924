# Answers without a proof

*Partly superseded by [histories](histories.md): refs and histories now have proofs, and no rejection is believed.*

**The problem.** A review had a payment made twice: one relay of four said that a forgotten ref was new, and the commands gave it a new stamp. Listing what else the
client took on trust gave ten kinds of answer ([docs/trust.md](../docs/trust.md)). Seven rested on one node, or on a majority by number. The others rested on six nodes, or on all that the desk had named, which could be one.

| Option | Why not, or at what price |
|---|---|
| A proof for each: a count and a running hash of each member's outcomes in the ledger | It is the better answer for refs and histories, but changes the ledger. It doesn't help with rejections. |
| A jury of six nodes | Faults are bounded in stake, and 30% of it can be most of the relays by number. |
| Any node that the desk lists is its own | Desks list nodes for failover, and our own advice was `--node ARCHIVE`, which may be anybody's. |
| A pool that always holds a third of stake | Every client would keep more streams open, for answers that the main job never needs. |
| **The desk's own node, or a third of stake, with more connections only when needed** | A query costs as many calls as it takes relays to hold a third. |

We chose the last. Submitting and getting a receipt sends the same messages as before. A command that sends a new ref first asks whether it is new: on four validators it now
asks two where it asked four, and on 2,000 it must connect to witnesses unless it has its own node. We have not measured that wait.

**History** was one open stream, in which a silent relay looked the same as a stalled chain. It now reads stretches of blocks that the client has already seen final, so silence is
a fault, and costs 2 s once. It passes on the union of what credible nodes list, since each outcome has its proof and only leaving one out is possible.

**What we got wrong.**

- An own node was at first just an address. But the client accepts any validator's key at an address that has no name, so any validator on the path could have been "own".
- Counting all rejecters together let a liar choose the reason of a true rejection, and "never carried out" invites a new stamp. They are now counted by reason.
- A query at first ended once credible nodes had refused it. An older test showed why it should not: another connected node may yet have the proof.

`TestNoChangeOfOneFieldByOneRelayChangesAnAnswer` has one relay of four change each field of each true answer in turn, some 450 changes in all.
