# Protocol version 4 at full size

## The question

Lead uplinks, 32 batchers, a home relay, flat trades, a clock without pauses and blocks that pace themselves were each measured on one machine, or in the simulator. Neither has what made `76608ced` miss: up to three ledger nodes and fourteen leaves on two cores, where [each waking costs hundreds of microseconds](packets.md), and 600 processes that return at once. Do the peak day, the night and the grey day now keep their limits on the standard deployment? If not, which step is late, and what do the machines do meanwhile?

## The runs

All had 2,000 validators on 122 two-core VMs, AMD EPYC without AVX-512, and each is one run. No outcome was wrong in any. [The reports](full-size) have the same names. There were two sets of machines, and the second seems a little quicker: a leaf took 0.008 core there against 0.009. So part of the gain between them is not ours.

| Report | Build | Machines, seed | p99 around the worst fault | Worst wait | Late rows |
|---|---|---|---|---|---|
| `peak-day-30` | `76608ced` | First, 8101 | 23.3 s | 25.3 s | 123,438 |
| `peak-day-28` | `e017886f` | First, 8101 | 5.16 s | 8.18 s | 0 |
| `peak-day-29`, with 500 ms blocks | `e017886f` | First, 8101 | 5.51 s | 7.24 s | 0 |
| `night-6`, with a second outage | `e017886f` | First, 8102 | 24.3 s | 25.2 s; the night took 54.9 s | 92,030 |
| `grey-day-6`, on 300 relays | `e017886f` | First, 8103 | 126 s | 151 s | 1,640,938 |
| `grey-day-7` | `731096b5` | First, 8103 | over a minute | 90.9 s | 1,507,265 |
| `peak-day-31` | `51b39c4d` | Second, 8201 | **3.58 s** | **4.91 s** | 0 |
| `night-7` | `51b39c4d` | Second, 8202 | 6.80 s | **7.44 s**; the night took **22.9 s** | 0 |
| `grey-day-8` | `51b39c4d` | Second, 8203 | **5.25 s** | **6.28 s** | 0 |

We had tuned on the first three seeds' records, and on none of the last three. In the run of `76608ced` the desks sent up to 4.7 s late, and its last two faults were far worse than its first three (5.7 to 8.6 s). We did not trace that.

## What the first set showed

- **The peak day: rows missed their block, on machines that were 40% busy.** A row's p99 age at its block's opening was 3.2 to 4.0 s in every peak, where 2.15 is the least. The client called near relays stuck while they waited for their next cut, and sent again to far ones. Cuts came too early for far desks, and early tickets left out what they had not checked. [The client](simpler-client.md) and [the batchers](fewer-batches.md) have the fixes. The age is now 2.17 s in every stretch.
- **The night: one stall of 20 s.** The second outage needed relays that had restarted 12 s before, and those replayed the night for up to 64 s. With bug 749's fix the last is back after 19.6 s, and the night is over before the second outage. A longer night would still meet it.
- **The grey day collapsed within 5 s, before any grey fault.** The flood went to every relay, so all 300 became batchers, and each announced to all. The median machine sent 15,700 TCP segments a second, against 5,800 on the peak day, and half its time went on them. Neither one machine nor the simulator showed it, since the simulator's flood reaches only a few relays. Now only the 32 batchers take such a flood.
- **Our wrong guesses.** We blamed fresh memory for the slowest nodes' execution, but it is sharing: 202 ms a peak block alone on a machine, and 918 ms beside another ledger node. We also blamed relays' repeats for the grey day, and two designs against those were worse in the simulator.

## What is left

- **A wait in a peak is 2.17 s of age, and up to 1.4 s for the pair of blocks.** So the aim of 2 s needs short blocks, and on these machines those fall back to nearly 2 s under load. The roomy deployment is not yet played.
- A ledger node takes 14 µs a row, against a target of 10. Executing is on the critical path, at the slowest tenth of the nodes.
- By `ss`, a machine's validators send 200 to 600 messages a second, and its ledger nodes 60 to 380. The tunnel's own segments are most of the bench's count. A machine with 60 desks exchanges 4,500 messages a second with the relays, and 1,400 with no load at all.
- With 300 relays, idle links between ledger nodes send up to 150 empty segments a second from each machine. We suspect TCP's keep-alives.
- On 64 validators and a contended host, the desks twice got almost no receipts for about 13 s while the chain went on. [That is bug 1117](bugs/bug-1117-starved-desks-wait.md).
