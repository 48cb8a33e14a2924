# A full block is not always a busy one

**[Lanes](lanes.md) have since replaced much of this.**

A block that was full owed each member only its fair share, which we said was about 75 transfers. An independent review showed that it was 3. A share is counted in a block's room, and a batch takes at least one of
1,024 places. So a censor with no member's key could copy three waiting transfers of each member, one to a batch, fill the other places with replays, and leave out the rest.
In a test, relays accepted a block with 540 of 5,940 waiting transfers. The schedule of proposers is public, so an attacker could do that for as many heights in a row as it had bought.

Even 75 was too few. At 3,000 transfers a second, the busiest members send hundreds in each block.

## The ways

Only the last was built, in [two forms](#who-is-held-to-it). The others were set aside by argument.

| Way | Why not |
|---|---|
| Count a share in bytes, and not in places | Ten members' tiny batches would then all be owed a place, more than any block has, and every honest proposer would be refused. |
| Credit each instruction to the densest batch that holds it | This is a set cover, which relays with different batches solve differently. And a censor can copy all of a batch but its victim, which leaves that batch mostly replays. |
| Give each batcher its own places | A batch's batcher is only a claim, and a few honest batchers may carry nearly all the load. |
| **Padding is no excuse, and an honest proposer repacks** | Chosen. |

Each of the first three tries to tell a censor's bad batches from those that an honest proposer was sent. That can't be done, since the censor can send them to everyone. But an honest proposer doesn't have to use them.
A debt is already paid by the same instructions in any batch, so it can make good batches of its own. The judge then needs only to count the fresh bytes in a block.

## The price

A proposer repacks only when more waits than fits and its choice would be under a third fresh. That happens under this attack, and after a stall if the backlog is in thousands of small batches.
It then sends up to 2 MB more, through the usual forwarders, and every relay checks those batches. In return such a backlog drains by 14,000 transfers a block at least.

## What we had wrong

- **Fresh bytes are not always within reach.** A member can give each instruction a Merkle path several times its size, which no repacking removes. One member could then have had every honest block refused.
  So a block also counts as full if two-thirds of it is fresh instructions and their paths.
- **We first left pure replays out of a repacked block.** It was then not full, so the next did not open at once, and honest transfers waited 2.7 s in place of 2.1 s under a flood of copies.
- **Relays disagreed about what was a replay,** and the old rule had hidden that. Once a final batch was forgotten, one more copy of an instruction made its older copies look fresh again. Honest blocks were refused 57 times in one test.

## Who is held to it

We first held every proposer to the rule (`b0fd0b3`). An independent attack, `outlast-canvass`, then gave each relay more private transfers, one to a batch, than its answer to a canvass can list. Every honest proposer lacked some,
so every candidate was refused, and an empty ticket took the next height. That takes one member's key. These are the worst waits in the simulator, with room for 64 batches in a block:

| Who may not pad | `pad-shares` | `outlast-canvass` |
|---|---|---|
| Nobody | 26.4 s | not run |
| Everyone | 4.6 s | 11.6 s on 300 validators. 57.7 s on 40 equal stakes, where the attackers also propose nothing |
| **Only the first proposer** (chosen) | 4.9 s | 6.5 s on 300 validators, and under 10 s on the 40 |

The last row is four seeds each on 300 validators, and the rest of `pad-shares` is on 500. A first proposer that is wrongly refused costs only its turn. And it is the one role that an attacker can buy for many heights in a row.

We thought of other ways to keep the rule for everyone, and built none:

| Way | Why not |
|---|---|
| Hold only the oldest 1,024 waiting batches against a candidate | A censor could fill those places with copies, and leave out everything younger. |
| Let an offer list up to a third of a block | The proposer would have to fetch and check 14,000 tiny batches in half a second. |
| Excuse padded blocks late in a height | There is no moment that is after every honest candidate's turn and still before the empty block is requested. |

## What is left

*This [has been mended](bugs/bug-75-a-censor-holds-a-member-back.md). With [claims](rationing.md#what-a-block-owes), tickets may no longer pad either.*

A member can still be held to 3 transfers a block, which breaks the promise of 10 s if it lasts for four heights. No attack in the simulator plays either of these ways yet.

- **With tickets.** An attacker that has the first proposer refused or wasted, and then has the lowest ticket, may pad. It has that ticket at about two heights in five, and so four times in a row at one height in forty.
- **With real transfers.** An attacker that has a member's key can fill a quarter of each block with its own, and a burst or a backlog does that for one without a key.

The root of all this is that a relay can make any number of batches, and that a block doesn't prove who made each. Rationing a block's places among signed batchers is what we would try next.
