# The stampede: a crowd that catches up must not congest those who vote

*Superseded by [roles](roles.md) and [catching-up](catching-up.md): only relays catch up now.*

**The problem.** 800 of 2,000 validators return after two minutes, while the rest hold 70% of stake and so are all needed.
Catching up had a byte budget and had passed its own benchmark. On 125 two-core machines the first try made transfers
wait 31 s. Nothing was wrong or lost, and the chain recovered once the load ended.

**How we knew why.** Each validator's counters, sampled every few seconds, showed two phases. First catching up ran at
4 MB/s for each returning validator. Twenty seconds later that had all but ended, yet relays were sending 42 MB/s instead
of 6, and everyone received each transfer four to six times. Congestion had made live peers look silent, so batches were
fetched again and instructions batched again, which kept up the congestion. A later run with `/proc/stat` showed the
machines with no idle time at all, about a quarter of it going to their network tunnels.

One run each, 3,000 transfers/s:

| Change | Commit | p99 | Worst | Voting again |
|---|---|---|---|---|
| None | `d62993a` | 27.9 s | 30.8 s | not all within 110 s |
| Hedges back off; a batcher that still delivers isn't silent; a relay that is behind takes no work; replay at low priority; serving stops while a height is decided, unless the chain has stalled | `4c93aae` | 22.7 s | 24.5 s | not all within 75 s |
| A late height no longer counts as a stall; the returning validator pauses too, and takes no live feed; 2 MiB/s a server instead of 3 | `b4aa9e6` | 5.2 s | 5.9 s | half in 38 s, 95% in 60 s, all in 88 s |

The first change ended the duplicates and hardly helped the wait. Its exception for stalls made the system bistable:
once a height was 3.4 s late, every server took the chain to be stalled and served at full rate, which kept heights late.
Now the later a height runs, the less is served, for up to five block intervals.

**What it costs.** Catching up gets about three-fifths of the time, and 42 of the 800 missed the 60 s target. Those we looked at
had empty disks, or shared a machine with so many other returning validators that it stayed saturated. We chose the
desks' wait over that.

At `e5fef66` the p99 was 4.88 s and the worst wait 5.49 s; 766 voted within 60 s, and the last after 77 s.

**Wrong guesses.** We suspected the disk, since a checkpoint fell in the same seconds; but a vote's sync averaged 45 ms
at worst on the machine that we watched. We thought of the lowest thread priority for all of start-up, and dropped it
untried: on a busy machine it would starve a validator that the chain may be waiting for.

## The last 17 seconds

We took the rest to be bytes, and [cut them by two-thirds](bare-batches.md). The last of the 800 then voted after 69 s (`d750022`). The stragglers shared a few
machines and replayed two heights a second at about 50 ms each: they were short of CPU, and yet paused their execution for nearly half of each height, though it runs
at a low priority and uses no network. Without that pause the last voted after 51 s (`5b30bbd`) and, with another seed, 57 s (`8bb5f64`). The worst waits were 5.09 and 5.64 s.
Those runs were on other machines, and other changes came between.

Holding back had its own cost, which the stampede never showed: when a height needs the validators that are catching up, it waits for those whom it won't serve.
So the newest 16 blocks are always served, and the pause lasts one interval in three ([bugs.md](bugs.md)).

## A budget instead

All of the above tuned a design in which 2,000 validators had ledgers, and each fix needed another. With 70% of stake connected, desks still waited
a minute after a mass return. Now only some 200 relays have ledgers, so a tenth as many fetch, and the pauses, the thread priorities and the exception for the
newest blocks are gone. A server makes one answer at a time, within 16 MiB/s, for whoever has lately had least. That bounds what serving can take from its votes
without asking what consensus is doing, so it can't hold back those whom the chain is waiting for. [catching-up](catching-up.md) has the measurements.
