# Rations: a backlog waits at the desks

**The problem** is [bug 1441](bugs/bug-1441-a-short-backlog-feeds-itself.md). It has two halves: nothing may be refused, and the clock must catch up. Payments stop waiting only once a block finds the clock idle.

## Options

| | |
|---|---|
| Stop a member at half its room | Kept, for the first half. By reasoning it is not enough: the clock then always has half a room before it, and the network stays at the clock's rate. |
| Stop a member until none of its own wait | Not built. Two members take turns to refill the clock, and one waiting transfer would block all of a custodian's others for a night. |
| Let each waiting instruction bring its work to the budget | Not built. A full block would give its closing block about 8 s of work, which everybody's transfers wait for. With a cap it gains at most twice. |
| A ration for all, below the clock's slowest pace | Kept. It counts only what really waited, and shares by equal portions. Overshoot is a debt, so large envelopes at many relays don't defeat it. |
| Discount a purchase whose seller can't deliver | Not built. It would spare this workload and no other, and needs an index from a position to its pressing trades. |

Relays can't see each other's queues, so each multiplies its own by up to 16, and the second half of the room is slack.

To keep to half of 131,072 all day would hold one member to about 25,000 a second. So version 5 has room for 2^20 and 2^22, and older versions keep to theirs only in and just before a backlog. The price: with a faulty relay's help, four members can fill the network's room, where it took eight, and it is four times as large.

## Measured

Four validators and the desks shared four cores, on a machine that others were using.

| The bug's case, at 85,000 a second | Refused | Late, from 5 s after the night | The night took | The machine's load |
|---|---|---|---|---|
| 0.3 | 2,616,556 | 368,432 | 13 s | about 45 |
| Rations from final blocks | 0 | 820,607 | 10 s | about 45 |
| Rations from executed blocks | 0 | 0 | 4 s | about 20 |

The last two differ in the machine's load too, so the table doesn't show what the earlier start gains by itself. In a trace of the second, 347,000 payments had begun to wait before the relays stopped, and the clock took 6 s over them. The desks' backlog then drains at the machine's spare rate, and on a crowded one that is late.

One member's 1,500,000 payments, offered within 5 s, were all answered after 17.0, 16.0 and 16.1 s by 0.3, and after 16.3, 16.2 and 16.1 s with the rations. The runs alternated.

Offered 340,000 a second for 12 s, with the default quotas, the same purchases and the night, all 4,080,000 payments settled within 48 s. The night took 21 s.

In the simulator's property, without the rations, two of three networks refused 12,700 and 21,023 payments, and none recovered. With them the longest wait is 7.5 s.

## By source

A ration by member made [bug 1596](bugs/bug-1596-a-hold-waits-behind-rationed-payments.md). Only the last row of each table was built. The others were rejected by reasoning.

| How a relay tells what would wait | |
|---|---|
| Ask the ledger at the door | Exact, but the queues belong to the block that is being executed, for up to a second in a night. And a stranger could make it ask. |
| Publish the positions that due trades press on | A night has a million, and most of those make nothing wait. Links and freezes make others wait. |
| Ration each source by itself | A file that is sorted by account would never be rationed, which is bug 1441 again. |
| Learn which sources have waited, and keep a second debt for what new ones make wait | Kept. Bodies are parsed only for a member that would otherwise be refused. |

| How the client keeps them apart | |
|---|---|
| An envelope for each source while it is held up | In a plain overload with many accounts, each row would get a signature of its own. |
| Go by the steps `awaiting its turn` | It sees none if another client has sent the flood. |
| Keep an exact index of what is outstanding about each trade | A map update for each instruction, just when the desk is short of time. |
| Relays name the sources, and the client looks through the backlog afresh | Kept. One look replaces the list of subjects, its lifetime, and the two ways of taking holds out. It runs only while a stop is in line or the sender is rationed. |

The property found one fault in the first build. A trade left its gathering to go ahead, the backlog ended a moment later, and the hold behind it arrived first. So what goes ahead now leaves a copy if a later row depends on it. With that, 24 seeds passed. A stop always leaves one, since its release may come a moment after it has gone: see `TestAHoldThatHasGoneAheadStillComesBeforeALaterRelease`.

In the property, the rationed payments' own longest wait rose from 7.4 s to between 8 and 10 s. We did not trace why. The bug's case, on version 4 and three cores, had its 50 deliveries settled in 1.5 s and its hold in 3.1 s, during a late block. Bug 1441's case refused none of 4,720,000, and none was late.

A tester asked whether a faulty relay can use up a member's room with forged batches, which count before they are checked. They count only until then, and their relay is barred: see `TestAForgedBatchTakesAMembersRoomOnlyUntilItIsChecked`. To count only checked batches would hide an overload's backlog, and get covered transfers refused.
