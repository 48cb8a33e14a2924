# The order of a gateway's messages

Instructions that are on their way together reach the ledger in any order. The gateway had one rule for its queue and another for what it had taken, patched in bugs 128, 137, 156, 163, 252 and 276. Bugs 448 to 450 showed both too weak for releases, and too strong for holds.

Now one rule, in `precedence.go`, sees the queue and the entries together, in the order of their messages. What could let a trade settle waits for all earlier messages about any trade that could settle through it. A hold waits only for that trade's own.

These were weighed, and not built:

| Option | Why not |
|---|---|
| One message in each block | 30,000 instructions would take 17 hours at 2 s. |
| One line for all trades that links join | 1,000 instructions `AFTE` one trade would take 1,000 blocks. So `AFTE` is followed one way only. |
| A hold always follows its trade's requests | A needless release may wait for a stuck linked trade, and the hold with it. |
| A hold passes a release, which is sent later | The release would lift it. So it is denied, which is true only if it never left: the journal records that. |

Trades that only compete, for the same bonds or for the same counterparty's side, are not ordered.

## Cancellations

We first took a cancellation for a hold, and then added a case in which it waits for each of bugs 558, 566 and 576. Those caused or missed bugs 577, 584 and 586. The wrong guess was that a cancellation only stops things. It also makes links fail, and a failed link no longer keeps other trades from settling. No order of sending gives both effects their right time.

So they are parted. A cancellation follows the links and pairings that a release does, and waits for the instructions and releases that it meets. If it must wait, the gateway enters a hold just after it, which passes it by the usual rule.

| Option | Why not |
|---|---|
| It never waits | The trade that it names settles alone (566). |
| It always waits, behind a hold | A held side can still be matched, and then takes two to cancel. So it passes a trade whose only link leads to it, which fails in either order. |
| Hold every trade whose cancellation waits | A member is bound to a matched trade, and didn't ask to fail it. A cancellation that a fixed side forbids must have no effect. |
| Void the stuck instruction's ref first | That needs the same archive, or the same prefix. |
| Deny the releases that it passes, as the fix of 576 did | If it is only a request, the release was good. |

## Random sequences

`property_test.go` sends messages about linked, own-account, pledged and claimed trades, with backlogs, stuck instructions, restarts and replays. Nothing may settle that doesn't when each is carried out before the next. Its flag `-sequences` says how many.

At `13152dee`, 17 of 600 failed. It found two gaps in the new rules as well:

- A trade that was `WITH` another joined it, though in order that would already have settled. It now also waits for what the other comes after.
- A cancellation passed the instruction that its trade named, which then settled alone: [bug 566](bugs/bug-566-a-cancellation-frees-a-linked-trade.md).

Of 10,000, three more showed bug 576, and three bug 577. It missed 584 and 586, so it now gives trades both links, `ModCxlAllwd` and a colleague's side, lets the queue stick, and checks that each stop has acted meanwhile.

With links drawn at random it still missed 449 and 586: most tangles contradict themselves, or are cancelled too soon. So a quarter of the sequences have just three trades, of which one names both others.

| Rule | Sequences that show a bug |
|---|---|
| That of `13152dee` | 535 (bug 448), 1715 and 2715 (449), 37 (450) |
| The first with `precedence.go` | 1653 (577), 4557 (584), 3479 (586) |
| Today's | None of 10,000 |
