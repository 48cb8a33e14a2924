# A long agenda

**The problem** is part of [bug 1528](bugs/bug-1528-a-black-start-with-a-night-takes-85-seconds.md). While the settlement clock is behind, each row puts three or four events on its agenda, and a black start makes millions. Four costs grew with those. These are their shares in profiles of seven ledger nodes at full size, on Zen 3 without AVX-512:

| | In the backlog | In the rest of the night |
|---|---|---|
| Summing up each event by figure as it was noted, half of it for fresh memory | 10% | 3% |
| Summing up all of them again to undo a block, even an empty one | | 6% |
| `Interval`, which went through all of them in each block while any transfer waited | under 2% | 5% |
| Encoding all of them in each checkpoint, without hashing and writing that | 1% | 4% |

The second and the third came just when a height waited for the node.

**The limit** is the calm row, and the memory for its events: 125 bytes, or 0.25 µs at the 2 ms that a fresh megabyte costs on these machines. A row must also ask what the night may take from each position that it debits, which is a miss of the cache or two.

## Options

| | |
|---|---|
| Undo from a log of the overwritten sums | The study's prototype. It adds 40 bytes to each event, and reached back only one block, where a losing pair needs two. Not taken |
| **Take each step back from the agenda itself** | A credit that a debit has used up keeps its amount and gets a mark, and the debit notes how much it spent. That needs no more memory, and goes back any number of blocks. If a block has passed all its parent's events, they are summed afresh, which costs what that block did |
| **Sum up only when the clock asks** | No instruction reads the sums. So a block of transfers only appends, and a loser that is undone has usually summed nothing. The sums are then made in one loop, which fetches ahead |
| **Keep the decreases in the same sums** | That is all that `Interval` wanted. It must not see what is noted while it is in use, or version 4's results could change, so it takes those few events off again |
| **Reels of 512 events** in place of two slices that double | Nothing is copied as the agenda grows |
| **A table of events' numbers** | Most figures have one event, which is then its own sum. A slot has 16 bytes where it had 40 |
| **Checkpoints share the agenda's pieces** | The bytes are the same, and only the cuts differ, so loading is unchanged. A checkpoint's root differs, so it is a rule of version 5 |
| The agenda as a table of rows (argued) | A log sweeps twice what has changed, which is waste for rows that never change |
| Sort events by their slots before summing (argued) | The misses would only move from the table to the agenda |
| Put off all summing until the backlog has gone (argued) | One closing block would then pay for millions of events, and make a backlog of its own |

Two smaller changes: a transfer that leaves enough no longer asks what the night may bring, and the clock looks up no figure of a kind that no event has changed.

## Measured

`go test ./internal/ledger -run xxx -bench BlackStart -benchtime 1x -cpu 1` has a million accounts and a million due trades. It executes four blocks of 300,000 uneven rows before they fall due, and four behind them, which leaves 4.6 million events. Half of the DvPs are matched, and one row in a thousand waits for the night. These are processor times on an EPYC without AVX-512, which others were loading. Old and new ran in turn, and both have [the yielding clock](transfers-first.md), then with a sixteenth of a budget.

| | Before | After |
|---|---|---|
| A calm row, µs | 1.8, 2.1, 2.3 | 2.1, 2.4, 2.1 |
| A row behind the night, µs | 7.8, 5.8, 5.5 | 3.6, 3.6, 3.8 |
| Its block's closing block, which now has the summing, ms | 81, 79, 83 | 198, 228, 205 |
| **Both, µs a row** | 8.0, 6.1, 5.8 | **4.3, 4.4, 4.4** |
| **Undoing a block of 1,000 rows,** ms | 2,137, 1,170, 1,109 | **0.6, 0.8, 0.8** |
| Executing that block, ms | 136, 104, 88 | 57, 65, 72 |
| A checkpoint's head, ms. After, it is a whole checkpoint in which nothing is new | 93, 102, 99 | 17, 25, 16 |
| The rest of the night, with its agenda, µs a trade | 8.1, 6.6, 7.2 | 6.3, 6.6, 5.5 |

The calm row's code is unchanged, so its spread is the machine's. By themselves, in single pairs of runs side by side:

| | A row with its closing block, µs |
|---|---|
| The first four choices above | 10.8 to 7.4, beside a calm row of 3 |
| The smaller table, and not asking what the night brings | 6.1 to 5.3, beside 2.5 |

**Wrong guesses.** We expected fetching ahead to make the summing nearly free. It still took 380 ns an event, and over half of that was the first touch of the growing table. So the table's size mattered more than its misses. And the filter that was "small enough to stay in the cache" was full at this size. A larger one missed the cache as the table does, so it is gone.

## What stands in the way

A row behind a night still costs twice a calm one. Of the 2 µs more, 0.6 is the summing, 0.7 is deciding whether it contests a position, and 0.4 is paid once for the night: its sums, the index of refs, and the trades that overtake. The rest is spread thin.

The night's own trade is hardly cheaper. Its profile is flat, and nothing but fetching memory has over 7%.

The settlements that links may still ask about also pile up while the clock is behind, and each checkpoint writes them whole, at 9 bytes for each instruction. A node that skips to a checkpoint decodes the whole agenda, and sums it up again.
