# Format 2 at full size

## What one machine showed

The first 50 s of the peak day, seed 5521: 100 validators with 24 relays, and 180 clients, on 32 cores. Format 1 is `72bda034`, which is `6bec8f30` with the new bench. Format 2 is `0cb13dce`, just after envelopes. They ran in turn.

| Run | Format 1: p99 around the worst fault, worst wait, late rows | Format 2 |
|---|---|---|
| 1, while the host took much of the cores away | 510,404 unanswered, 652,779 late | 14.1 s, 19.4 s, 65,146 |
| 2 | 18.9 s, 19.5 s, 149,250 | 3.4 s, 4.2 s, none |
| 3 | 14.4 s, 15.0 s, 129,873 | 3.7 s, 4.4 s, none |

A ledger node of format 2 took 0.54 core, at 16,000 rows a second.

## The question that it leaves

Each ledger node there had a core of its own, and served 24 relays' share of the desks. On the standard deployment two of them share two cores with 14 leaves, and every batch must reach 256 relays.
Does the peak day hold there? Is a return dearer with 256 relays than with 198, as the simulator says? And what is the highest rate?
