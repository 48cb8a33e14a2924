# Opening a ledger

**The problem.** After a black start nobody votes for a block until ledgers are open. With a million accounts and a million dated trades that took about 6 s of a core on the standard deployment, and 9.5 s at the median where ledger nodes share a machine. The same code serves every import and every rolling upgrade.

**The answer.** Loading takes 0.6 of the processor time that it did, and 120 MB less fresh memory. A night's imports leave about half the garbage. No stored byte has changed. **That misses the aim of 1.5 s on those machines:** we expect about 4. The last section says why.

## How it was measured

Four validators of `d6e4ef6e` played the black start at full scale, and were killed with 1,005,878 trades open, a quarter of them matched. We then opened one's directory again and again, on one core of a Zen 5 VM without AVX-512. Its checkpoint has 217 MB: 150 of trades, 32 of positions, 32 of refs and 5 of accounts.

The machine was busy, and the same build took from 1.5 to 2.6 s. So old and new mostly **shared one core at the same time.** Figures are seconds in the process's own code, unless they say otherwise.

| | Before | After |
|---|---|---|
| A restart, in turn | 3.27, 3.72, 3.29 | 1.95, 1.95, 2.14 |
| The same, sharing a core | 2.39, 2.76, 3.51 | 1.49, 1.79, 2.23 |
| Memory touched, of which 562 MB stay | 787 MB | 665 MB |
| Waiting for the disk, with nothing in the cache | 0.19, 0.14, 0.10 | 0.00, 0.00, 0.01 |
| A checkpoint from early in the night, whole | 2.74, 2.17, 2.30, and 976 MB | 1.51, 1.45, 1.47, and 695 MB |
| The next three by their changes, together | 1.54, 1.48, 1.62, and 1,530 MB | 1.14, 1.37, 1.09, and 722 MB |
| The kernel's time for those three | 1.62, 1.07, 1.21 | 0.05, 0.02, 0.02 |
| [The deep book](checkpoint-log.md#the-deep-book) on two cores, once, with the kernel's time: a restart, and a whole import | 11.7 and 11.1 | 7.8 and 7.9 |

The kernel's time depends on whether the host still backs the pages, so that row flatters the gain.
The night's checkpoints are from a second recording, in version 5. This makes such a ledger by itself, in 40 s:

    go test ./internal/ledgernode/replica -run - -bench OpeningBeforeANight -cpu 1 -benchtime 1x

Sharing a core, its whole import went from 1.75, 1.93 and 3.46 s to 1.07, 1.36 and 2.14. Its restart, which also replays eight blocks, went from 2.34, 3.08 and 4.38 to 1.63, 2.18 and 2.88. Its import of the night's first changes gained nothing: 0.63, 0.55 and 0.53 against 0.57, 0.64 and 0.64.

## Where the time goes

| | Before | After | Limit | How the limit was counted |
|---|---|---|---|---|
| Reading and checking the pieces | 0.07 | 0.07 | 0.05 | 217 MB copied and summed |
| Accounts, positions and refs | 0.40 | 0.30 | 0.15 | 8 million rows at 10 ns, and 3.4 million slots at 20 |
| Decoding trades | 1.35 | 0.70 | 0.25 | 1.25 million bodies parsed and refs hashed, two accounts found and 208 bytes written for each trade |
| What the trades take from positions and bring to them | 0.75 | 0.42 | 0.10 | About 4 million slots at 20 ns |
| Trees, and the indexes by ref and member | 0.65 | 0.35 | 0.10 | 1.25 million slots, and 1.5 million keys sorted |
| **All, with the rest** | **3.3** | **1.95** | **0.65** | |
| Fresh memory, at the 2 ms a megabyte of [the deployment's VMs](cheaper-rows.md) | 1.6 | 1.3 | 1.1 | What stays |

The first two columns are shares of profiles. Replaying the seven blocks after that checkpoint takes about 0.3 s more, and the first collection 0.05 s.

## What each change gained

Each row is against the one before, sharing a core. Changes that are in one row were not measured apart.

| Change | Gain |
|---|---|
| The log's runs are merged, so a trade that a later run replaces is never decoded. Rows are decoded eight at a time: each body is parsed once, refs are hashed side by side, and a trade is built in place | 11, 14, 12% |
| Records are packed and unpacked with vector instructions. Two passes make the indexes, where there were four. Sorting keeps the order in which keys came, so their numbers need none. A trade's two assets are looked up once | 13, 13, 10% |
| Keys are sorted within the leaves that will hold them. All tables are merged. An account's name is worked out once, and a schedule has a quick parser | 8, 6, 5%, and 80 MB |
| Sums are filled 128 changes at a time, and the members' counts are made at the end | 8, 12, 9% |
| Records are fetched further ahead, and so is the place of the next one to be made. The sort has fewer passes | 9, 10, 7% |
| Long lists in a checkpoint's head are sized once. An import that changes a third of the trades, or admits as many, makes the indexes afresh | The 800 MB of the night's imports |
| The kernel is asked for all pieces at the start | The wait for the disk |

**The collector is off while a ledger loads,** so all garbage is fresh memory. A list that grows by `append` leaves four times its size. Three of those were 690 MB of one night's imports.

Packing, unpacking and the assets' look-ups serve every block too. So does hashing refs side by side when a start makes the histories again, which was a fifth of that work. We measured neither.

**What it costs.** The merge holds a piece of each run at once, which is up to a megabyte each, and at most about half of a table. A statement's page reads positions the old way, since many may be read at once. Saving a checkpoint costs no more.

## What we didn't build

| Design | Why not |
|---|---|
| Rows that are the records themselves, in version 5 | It would save at most 0.6 s of the 3.3 that are left with fresh memory. Rows would grow from 144 to 208 bytes, to be hashed, written three times, fetched and read. And every field of a trade would become part of the state's hash, also those that are only worked out, so a restored node that differed in a dormant one would diverge. Copying a million records into fresh memory took 0.50, 0.64 and 0.78 s here, which is as long as decoding them |
| Rows with only the refs' keys and the accounts' numbers added | Those are under a tenth of the time, for a fifth more bytes |
| Records in files of the node's own, beside the pieces, and mapped | No gain for an import or an upgrade, over twice the writes, and a bad sector becomes a signal |
| An image of all memory now and then, brought on by the changes | 560 MB each time. While a night is entered, a minute's changes cost as much as loading |
| One pass for all indexes | About 7% less work by the profile, but a quarter longer on two idle cores |
| Less garbage allowed after a start | The heap grows by about 440 MB in the first blocks. Growing by steps would only move that cost, and add collections |

## What we had wrong

- **We expected three times, from removing what was done twice.** That gave a quarter. The profile is flat: no function has over 5%, and a trade goes through the same rules as in a block.
- **The first new sort took a second list,** and gave back in fresh memory some of what it saved. Sorting within leaves was then slower, until it had fewer passes.
- **Clearing a trade looked dear.** It was waiting for the last record's writes, to memory that was not in the cache.

## What stands in the way

- **Fresh memory is over a third of what is left** on those VMs, and no format changes that. Only a smaller ledger would: records take 200 MB, sums 60, positions 65, refs 50, the trades' indexes 90 and accounts 35.
- The rest is three times its limit. To close that takes a second way through decoding and the indexes for plain trades, which would write the rules twice.
- None of this has been measured on many machines. The 4 s are the 6 s scaled by the table above.
