# A model-run review of the fixes of bugs 865 and 866

## Found

[977](bugs/bug-977-a-seller-used-up-the-buyers-followers.md), which is mended, and [975 and 976](bugs/bug-975-976-a-follower-can-still-lose-its-cover.md), which were mended later.

## What held

| Tried | Result |
|---|---|
| 1,000 small random nights with chains and circles of `after`, groups and parts, and with holds, cancellations, revocations and new followers in mid-run. Each at four budgets and slice sizes, with invariants | No follower settled before its leader, and nothing panicked or looped. At each block a restored ledger had the same outcomes and checkpoint as one that undoes blocks. The two thirds without revocations ended the same at each setting |
| Four real validators: 4,000 chains of three, whose 4,000 juniors wanted their cover, and 1,000 circles with followers | Every chain and circle settled, and no junior |
| Two nights of about 49,000 and 70,000 open trades, with two validators killed in turn | No follower settled in an earlier block than its leader. Quotas had refused so many lines that the juniors were covered too. The first kill came about a second after the run began, perhaps after its end |
| The tests of pausing, of nights and of undone blocks, with `-race` | No race |
| Versions 2 and 3 | The scripts pass. By reading, they have no run, and no face decimals to change |

## Changed tests

The last case that the script `runs` had then is confirmed: with `top`, it required bug 865. But it now passes if followers are told between slices. The case after it fails then, so the script is as strict as before.
The script `register` fails without the fix of bug 866.

## A second review, of the fix of bugs 975 and 976

It was model-run too, and found nothing.

| Tried | Result |
|---|---|
| 6,000 random nights with chains, groups and parts among three accounts, whose juniors all pay into a fourth. A check that knows no netting then asks whether a ready senior would be covered without its juniors | None of 10,474 waiting seniors would. Before the fix 207 would |
| 1,500 of those with a hold or a cancellation and a new follower in mid-run, some with restores | The same endings at a budget of one as with none |
| Four real validators, of which one is killed about the due time: 100 leaders, each with 15 followers side by side and 15 in a row | Every follower settled, and no junior |
