# Seconding a relay's word

**The problem** is [bug 1518](bugs/bug-1518-a-false-replicated-costs-two-blocks.md). A client took one relay's "replicated" until a block disproved it, and then the next relay's. Each liar cost a block, or two if blocks were slow.

A copy of what is replicated costs one relay about 5 µs a row, where the batch costs each of hundreds 13. So copies are cheap, as long as they make no second batch.

## Options

| | |
|---|---|
| For 30 s after any miss, two more copies at once | The study's trial. It had 0 or 1 late rows, for 28% more bytes. Both copies are batched if the first relay lied, an honest miss sets it off too, and it hides the liars, who go on getting first copies |
| Ask other relays whether they have the envelope's hash | Not built. It would cost a few bytes, and could be always on, so that even the first lie cost nothing. It needs a new request in the API |
| Doubt a word that comes too soon to be true | Not built. It would catch our own liars, and no liar that waits 200 ms |
| **Copies in turn, while a lie would be dear or a liar has been caught** | Kept: `client/word.go` |

A seconder's answer is evidence too. If it takes a while, the seconder lacked the submission. That alone only moves the desk's home among the batchers, since the seconder may be the liar. With a miss it *catches* the relay. A backlog or a slow proposer gives misses but no lack, so it catches nobody.

## What it gains

*A stand-in on one machine:* 36 validators and six members on two shared cores, at 2,400 rows a second, without AVX-512. Old and new ran in turn. The machine was busy with other work, so the medians are high.

| | | Late rows | Worst wait, s | p99, s | A validator's KB/s |
|---|---|---|---|---|---|
| A fifth censors, round trips of 600 ms | Before | 392, 312 | 13.8, 11.7 | 8.6, 8.1 | 134, 130 |
| | After | 0, 0 | 8.8, 8.9 | 7.5, 6.5 | 149, 153 |
| 28% censors, 160 ms | Before | 0, 1, 4 | 9.4, 10.2, 10.8 | 5.9, 5.9, 5.6 | 140, 135, 132 |
| | After | 0, 0, 0 | 8.9, 9.1, 9.7 | 6.5, 6.7, 5.4 | 159, 161, 161 |

So at 160 ms no row was late, but with little to spare, and the p99 was worse in two runs of three.

## What it costs

*Simulated,* with 100 validators, 48 relays and 60 members. Each pair is before and after. The last two columns are what a relay sends each second.

| | Worst wait, s | Copies of a row | Packets | KB |
|---|---|---|---|---|
| A calm day | 2.68, 2.68 | 1.00, 1.00 | 62, 62 | 150, 150 |
| A peak day, at a tenth of the rows, each weighing ten | 3.38, 3.38 | 1.03, 1.03 | 68, 68 | 246, 246 |
| 30% censors, seed 1 | 7.5, 7.2 | 2.0, 3.9 | 81, 82 | 194, 202 |
| Seed 2 | 6.6, 5.3 | 1.8, 3.6 | 76, 79 | 185, 204 |
| Seed 3 | 6.7, 6.7 | 1.7, 3.8 | 75, 77 | 184, 202 |

Nothing is seconded in a stall, or in a busy member's backlog. [There](sending-in-a-stall.md) a row is now sent 1.2 to 1.4 times.

With 20 relays on full cores, a seconder's few percent decide whether a block is lost. These are the worst waits of six seeds, in seconds.

| Seconders for slow blocks | No fault | A quarter more load | Censors | A one-way cut |
|---|---|---|---|---|
| The old client | 6.5 to 8.1 | 9.8 to 10.5 | 12.0 to 14.1 | 11.2 to 13.8 |
| None | 6.5 to 8.1 | 9.7 to 10.5 | 10.8 to 14.1 | 10.8 to 12.5 |
| One | 6.8 to 8.6 | 9.9 to 10.9 | 10.8 to 14.5 | 10.2 to 11.9 |
| **One, unless relays are slow to answer** | 6.5 to 8.3 | 9.9 to 10.5 | 10.8 to 14.1 | 10.6 to 13.4 |

We first kept the last, since an overload must not feed itself. From 144 relays on there are three seconders even then.

## What we had wrong

- We took the trial's bytes for the price of its copies. Our first version cost 36%, of which 15 were [a relay's bug](bugs/bug-1771-a-slow-block-has-copies-batched-again.md). Most of the rest seemed to be seconders that cut a batch before the first had reached them. To give a new batch a quarter of a block's decision took the cost from about 21% to 12%. Some remains, perhaps because censors also pass no batches on.
- Two seconders, of which one had to be no batcher, left 309 rows late in one run. A pool has few such relays, so one liar among them is always chosen. Now there are three, and only the last is drawn so.
- A seconder's copy first put off the block's verdict, as any copy does. Slow liars could then cost another block by speaking in turn.
- To favour relays whose words were borne out gathered envelopes at fewer relays, and on a slow network 10% more were batched twice. That now counts only after a catch.

## Elsewhere

The TypeScript client takes nobody's word: it adds a node every 0.64 s until it has a receipt. An observer forwards through the Go client, and so has its relays seconded. Its own word is not, since a second observer would have the rows batched again.

## Why rows were still late

The runs above were too few. An independent model-run test of the first case, with a fifth censoring and round trips of 600 ms, had late rows in four runs of four. We ran it again with every desk traced. The host had a load of 150 to 240, so no row of this table is a fair comparison with another.

| | Late rows | Worst wait, s |
|---|---|---|
| As it is, not traced | 0 | 7.1 |
| The same with no censors | 0 | 6.4 |
| As it is | 6 | 12.4 |
| As it is, three runs at once, as the host's load leapt | 16,023; 1,342; 8,904 | 19.6, 13.1, 14.5 |
| Trial 1: relays that are slow to answer have as many seconders as others | 0, 128 | 8.4, 10.9 |
| Trial 2: three seconders whenever blocks are slow, and none waits for the tail | 0, 0 | 8.4, 8.9 |

Most late rows of the three bad runs were sent just as blocks slowed to 4 to 6 s apart, and many of those missed no block. The other traces that we read show these causes.

- **No seconder.** Until a desk has caught a relay, it has none if two blocks in a row seemed quick, or if relays are slow to answer and there are under 48. In one run that held for a quarter of the words before a catch. Some desks had caught nobody 20 s after the censors began. The number is fixed when the word is given, so a later catch doesn't help what is on its way.
- **Liars second each other.** With 27 relays there are two seconders before a catch. One envelope of 128 rows met three liars in turn. Only a third seconder is drawn from outside the batchers.
- **A seconder is asked late.** One was sent its copy 2.6 s after the lie. That is probably `awaitsTail`, which holds copies back while the desk reads a block.

Rows that share a ref are often the worst. The bench sends those `Via` a fixed relay, so they probably go on meeting liars that the desk has doubted but not caught. We saw no late row that had been signed again after an objection.

## Seconding what is on its way

Trial 2 drops the limit that keeps an overload from feeding itself, so we took it apart, and played each part on full cores. That is 20 simulated relays on four cores, with six seeds. Each cell has the late rows of all six, and the range of their worst waits in seconds.

| | No fault | A quarter more load | Six censors | A one-way cut |
|---|---|---|---|---|
| Before | 0; 8.1 to 8.3 | 30; 9.6 to 10.6 | 349; 11.5 to 13.0 | 110; 9.3 to 12.5 |
| A catch or a slow block counts for earlier words too, and a seconder waits only for a block that may have the row | | 58; 9.6 to 10.8 | 78; 8.7 to 12.0 | 100; 9.0 to 13.5 |
| **That, and three seconders for slow blocks, or one if relays are slow to answer** | 0; 8.4 to 8.9 | 96; 9.8 to 10.5 | 35; 8.7 to 11.4 | 103; 8.9 to 13.2 |
| With two if relays are slow to answer | 0; 8.5 to 8.8 | 255; 10.0 to 12.1 | 44; 8.6 to 11.4 | 136; 8.9 to 11.5 |
| With three, as in trial 2 | 0; 8.5 to 8.8 | 496; 10.2 to 12.5 | 35; 8.8 to 11.4 | 54; 9.1 to 11.2 |

So most of the gain is from the first part, which costs next to nothing, and trial 2 does feed an overload. We kept the bold row. It costs about 0.3 s on full cores with no fault, and more late rows just past the limit. With 36 validators, round trips of 600 ms and 30% censoring, the worst of six seeds fell from 10.0 to 8.2 s.

**With 30% censoring, at round trips of up to 160 ms,** no row was late in 12 simulated seeds. They had 40 relays with cores to spare, and 12 members of which a few are far busier than the rest, at 400 rows a second that each weigh eight.

| | Worst wait, s | A relay sends, KB/s |
|---|---|---|
| No censors, before and after, three seeds | 2.7 | 40.7 |
| Censors, before | 4.6 to 7.1 | 52.3 |
| Censors, after | 4.6 to 7.1 | 51.5 |

So censors cost relays 27% more bytes, and a calm day nothing. Desks send a row up to four times meanwhile.

## What is left

- While blocks are quick, the first lie still costs a block, or two for an envelope that left at the last call.
- Bugs 298 and 299 stay open: on full cores, a cut or censors can still make rows late.
- The peak day's slowest 1% are not reached. No relay lies there.
