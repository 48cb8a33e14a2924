# What may go ahead of a clock that is behind

## The problem

Bugs [415](bugs/bug-415-backlog-changed-endings.md), 573 and [585](bugs/bug-585-transfer-takes-cover.md) each added a case to the question whether a transfer must wait. Two things were wrong with that mechanism. It counted only open trades, and took what it couldn't see for nothing. And waiting used up the quota for open trades, so a backlog had to choose between refusing covered payments and letting them take another trade's cover.

## The rule

An instruction goes ahead only if the ledger can show that the order doesn't matter. The clock moves assets by trades, payouts, claims and sweeps, and `trades/reach.go` bounds all four for one position. Whatever else awaits its turn, in room of its own.

| Option | |
|---|---|
| Undo the fix of 573 (argued) | One hopeless debt would again make all its account's payments wait, and 3,616 of 20,000 be refused |
| Wait whenever a coupon's claims are yet to be raised (argued) | An issuer could hold up every member that has a sale open |
| **Bound the claims by what the member has yet to deliver of that bond** | Kept. It costs one more sum for each open trade |
| Give a transfer without room no outcome, so that it is sent again (argued) | Clients would send it into every block for as long as the backlog lasts |
| **Room of its own: 2^17 for a member, and 2^20 in all** | Kept |

The contested random days had left out payouts and sweeps. They now have those, with changes of supply, cancelled payouts, frozen bonds and suspensions. At once they found that a redemption at its turn could spend a later credit, which crashed netting.

## Limits

Bugs 638 and [642](bugs/bug-642-a-later-cancellation-makes-room.md) came from listing the instructions that could take a waiting one's room. Nothing held that list to anything, since the days that were compared at every budget reached no quota. Two conditions are enough for any count with a limit:

1. An instruction goes ahead only if it passes with the most that the backlog may add.
2. The clock sees no later change that could matter.

| Count | How the second is met | The other way (argued) |
|---|---|---|
| Open instructions | Changes go on the agenda, and the clock takes them off again | If they waited, one member that filled the spare room would hold up all funded trades |
| Positions | Near the quota, whatever may start or empty one waits | Whether a later credit starts a position depends on the backlog, so the agenda can't say |
| A position's size | Near 2^60, whatever touches it waits | The present position must fit in its word too |

`TestTheSameHoldsOnATightDay` reaches all three, and compares each ending at five budgets with the naive ledger's. Its first 150 days also found that an issue was judged at its turn by terms that had come later.

## What must stay

**No room to wait.** Suppose that memory is bounded, and that every instruction in a block gets an outcome there. A backlog can last for any number of blocks, and each can bring more payments whose endings depend on it. The ledger can't keep them all, so it must end one before it knows. To settle that one may cost another member its trade, so it is refused.

**A revoked key.** Take a covered trade that fell due before its key is revoked, and that the clock has not reached. On an idle ledger it has settled, so for the same ending it must settle after the revocation's receipt. But the manual promises that a revocation stops a key's trades in one block. Both can't hold, and to stop a thief matters more. A trade of two members is only put on hold, so it can still settle. A dismissal is the same case for payouts.

A suspension is not: it ends the other member's trade for good, and can be lifted a minute later. So it counts from its own block. The price is that operators can't shorten a night that has begun by suspending its member.

## What we have left

- **A ninth payout.** Four of a bond's may be open, and four more may wait for the clock. Each that waits must follow every transfer of its bond, so this is the case of no room to wait, with a small number.
- **An immediate side's room.** To get that exactly, it would have to wait whenever the spare room is full, which two members can bring about. So it takes its share. That shows only if the share then fills up.
- **`REGISTER`, and the first issue of an asset.** If they waited, so would every later instruction in that asset.
