# A full block is not always a busy one

A block that was full owed each member only its fair share, which we said was about 75 transfers. An independent review showed that it was 3. A share is counted in a block's room, and a batch takes at least one of
1,024 places. So a censor with no member's key could copy three waiting transfers of each member, one to a batch, fill the other places with replays, and leave out the rest.
In a test, relays accepted a block with 540 of 5,940 waiting transfers. The schedule of proposers is public, so an attacker could do that for as many heights in a row as it had bought.

Even 75 was too few. At 3,000 transfers a second, the busiest members send hundreds in each block.

## The ways

Only the last was built. The others were set aside by argument.

| Way | Why not |
|---|---|
| Count a share in bytes, and not in places | Ten members' tiny batches would then all be owed a place, more than any block has, and every honest proposer would be refused. |
| Credit each instruction to the densest batch that holds it | This is a set cover, which relays with different batches solve differently. And a censor can copy all of a batch but its victim, which leaves that batch mostly replays. |
| Give each batcher its own places | A batch's batcher is only a claim, and a few honest batchers may carry nearly all the load. |
| Give only the first proposer no excuse | The attacker would then need the lowest ticket, which it has at two heights in five. Four in a row pass 10 s. |
| **Padding excuses nothing, and an honest proposer repacks** | Chosen. |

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

## What is left

An attacker that has a member's key can fill a quarter of each block with real transfers of its own, and a burst or a backlog does that for one without a key. It can then still hold a member to 3 transfers a block, for as long as it
makes every block. We know of no small cure.

**The cure also opened a smaller hole.** An independent attack gave each relay more private transfers, one to a batch, than its answer to a canvass can list. An honest proposer then lacks some, its block is under a quarter fresh, and
it is refused. The wave fails, and an empty ticket takes the next height. That takes a member's key, and kept a transfer waiting for 11.6 s in the simulator, with 300 validators and room for 64 batches in a block.
The attack is `outlast-canvass` in commit `701fdc7`. It is not in the tests, which it fails.

We kept the cure. The attack that it stops needs no key, and its worst wait fell from 26.4 to 4.6 s (`pad-shares`, 500 validators). And an attacker with a key could already do worse, in the way above. These would close the new hole, and were not built:

| Way | Why not |
|---|---|
| Hold only the oldest 1,024 waiting batches against a candidate | A censor without a key could fill those places with copies, and leave out everything younger. |
| Let an offer list up to a third of a block | The proposer would have to fetch and check 14,000 tiny batches in half a second. |
| Excuse padded blocks late in a height | There is no moment that is after every honest candidate's turn and still before the empty block is requested. |

The root of both holes is that a relay can make any number of batches, and that a block doesn't prove who made each. Rationing a block's places among signed batchers is what we would try next.
