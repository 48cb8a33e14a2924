# The register and the business day

**Problem.** Played as a custodian would, the ledger took a trade in an ISIN that nobody had issued, against the currency `EUT`. It kept trades open in a repaid bond, and let that ISIN be issued again. Days turned at midnight UTC and never closed, so a treasurer could not square its cash.

Unless a figure is given, an option below was judged by argument and not built.

## Bond terms

Every transfer must read its bond's minimum. A tree of a million bonds is four levels of cache misses, against a budget of 5% of a transfer. A plain array would be copied by each block that changes a row. So the terms are an array in pages of 256, and a page without terms is nil.

Terms that the issuer could always change would let it freeze its bond with a huge minimum. Terms that never change would keep a typing error for good. They can be changed while nobody holds the bond, or after the operators have assigned it.

## Ending a repaid bond's trades

An index of open trades by bond would cost every trade, for an event that takes the operators' signatures. The clock goes through all open trades instead. Market claims later used the same *review*.

**What failed.** The first review also ended trades that had entered after the clock's time, as of a time before they were signed, and a coupon that entered during the backlog was paid. We had thought to list that as one more way in which the budget shows. Random days at a budget of 1 found it on 14 of 150 days. A trade now notes when it entered, and what enters while its bond is frozen is looked at again at its place on the agenda.

## The business date

We had kept bytes in every leaf for it. But the date follows from a receipt's time and the genesis file, so it takes none. The price is that the zone and the day change can never be altered. Validators need them too, for their guard against backdating, and keep no ledger to read a change from.

The zone is a table of offsets, 200 lines for a century. A POSIX rule is shorter, but each verifier would need its own parser for it, and it can't describe Casablanca.

## Cut-offs

| Option | Why not |
|---|---|
| Keep trades in their queues, and have retries and netting ask the time | Every credit after the cut-off would stir trades that can't settle |
| A second set of queues for each cut-off | Twice the indexes |
| **Chosen:** the cut-off is the trade's alarm, and it then falls due again tomorrow | It costs a failing trade two leaves a day, which a desk wants anyway |

The clock stops 1 ms before each cut-off for a last cycle, whatever the blocks' times. Without that a stall over a whole day would skip the day.

## Changing them

At first only the genesis file could set cut-offs, so a migrated network could never close or sweep. Flags for `migrate` would have given it one chance to get them right. The operators now set them from a date on.
Each trade holds its own cut-off, so the clock reviews all as that date begins. Until then no rule looks at the change, as with a holiday.
We left the zone fixed. A second zone for the cut-offs alone would put up to 1,024 offsets in an instruction, where two changes a year do the same.

## Added holidays

If the rules counted business days with the added holidays, a clock that was behind would count differently from one that was not. We could have put calendars on the agenda. It is simpler that no rule looks at an added holiday until that day has come, since it was added before then by any clock. Such a day at first counted among the 60 after which a trade lapses. To file every trade again when a holiday is added would take a review, and an instruction ahead of that would see the old time.
So whether a trade is overdue is worked out afresh once its old time has passed, and its alarm then files it again. Payouts still count the day.
