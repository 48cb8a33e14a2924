# History in a bucket

**The problem.** An archive kept everything on one disk: 49 TB in ten years at 3,000 transfers a second. A new one fetched 2 MiB a second from peers, and so needed months. [docs/bucket.md](../docs/bucket.md) has what was built, and its figures.

## What goes in an object

| Option | Why not, or why |
|---|---|
| Upload the segment files as they are (argued) | Each archive cuts and orders its segments differently, so two can't share a bucket. And a member's day is spread over all 43,200 blocks of it: at 30 ms a request, that is minutes. |
| Spans of a fixed number of heights, in parts, with an index written last (argued) | No search by height. But a span has 0 to 25 million transfers, two writers' parts can mix, and a kill leaves orphans. |
| **Volumes, cut by a rule on the chain's own bytes** | Chosen. One PUT, so a kill leaves nothing, and two writers make the same contents. It costs a bisection, of about 45 ms a step. |

A volume has each outcome once in its block, and once more for each party, sorted by member. That is the price of a statement whose work is the member's and not the market's. With transfers in blocks of 20,000, a volume takes 26 bytes a transfer for blocks, 18 for entries, 48 for the members' copies and 8 for refs. Real signatures add to the first. The copies first had their salts, which can't be compressed. Each entry now has the block's seed instead, which saves 32 bytes a transfer.

**Refs.** One index for each volume would take a request for each. Merging in place needs deletion, and so agreement between writers. So runs of 16, 256 and more volumes are added beside the lower ones, in shards of one size, and nothing is removed. A bucket can't prove that it lacks a ref, so an archive with one never says that an old-looking ref is unused.

**Encryption.** The age format can be read in parts, but takes three requests to open and can't skip what it has compressed. So objects are frames, each compressed and sealed with XChaCha20-Poly1305, and age only wraps the key. We took the AWS SDK's S3 package without its `config` package, so that the chain of credentials isn't linked at all. We compared no other client.

## Rotating the key

| Option | Why not, or why |
|---|---|
| Copy everything to a new bucket (argued) | It takes twice the room, and nothing is under the new key until all is. The refs' fingerprints and the bucket's id come from the key, so every index would have to be made again. |
| Wrap one lasting key anew (argued) | Whoever has that key goes on reading. |
| **A list of secrets, of which the newest seals** | Chosen. A reader tries each on an object's head, so no object changed its form. The first still gives the id, the fingerprints and the pieces' names. |

Sealing `settings` anew is the moment of change, and comes after the new key is in `key.age`. A node writes only if its newest secret opens `settings`, so nothing is ever under a secret that can't be recovered.
A leaked first secret still lets a member choose refs that crowd one shard of the index, which slows lookups there.

## A large statement

A day of 640,000 movements in 43,200 blocks took 7.0 s from a disk. The node took 85 µs a block, one block after another, and the desk then 1.3 s to write the CSV.
The node now reads old blocks past the cache of readers, and trusts their checksums in place of hashing each group of leaves: the desk hashes them anyway. A page has up to 128 blocks, and the desk makes its rows on all cores. We did not time these apart. Together they give 3.4 s on four idle cores, and 4.4 s beside another benchmark. From a bucket it is 3.6 s, where it was 4.1.
From a disk a statement still reads every block of the day, so it grows with the market. In a bucket it doesn't.

## What it costs

Making volumes took 5.4 µs a transfer on a busy machine, half of it in zstd at its fastest level. That was before the seeds. It runs at a low priority and rests in between. We did not try a quicker codec.

## Would it hold at 4 billion?

Ten years of 1.6 million a day make 77,000 volumes, since each has 4,096 heights at most. That is 17 steps of bisection. We measured 7 and 10, and extend the line:

| From a cold start | 71 volumes | 641 | 77,000, estimated |
|---|---|---|---|
| A receipt | 0.32 s, 29 requests | 0.46 s, 33 | 0.8 s, and up to 140, most of them at once |
| A middling member's day | 0.8 s, 143 | 1.2 s, 208 | 2.3 s |
| A large member's | 1.3 s, 123 | 1.8 s, 163 | 2.9 s |
| The busiest's | 5.4 s, then 4.0 s | 5.0 s | 5.5 to 6 s |

The busiest member has a quarter of all trades. Its time is the desk's own, in checking and printing 640,000 rows. Its first figure at 71 volumes shared the cores with a compiler. Between the two we took a linear search and some copying out of the statement. The run at 641 came before that.
A middling member's 60 days, which are 96 million transfers of the market, took 6.3 s and 29 MB. So a day at 3,000 a second would take about as long.

## What went wrong on the way

- We first let the bucket stand in for any history that it had. After a restart, recent feeds then waited for a store that hung, though their blocks were on disk. The test of a hanging store found it.
- A new archive's peers would have begun to fill its gap before the keeper had looked, and each volume would then have had to be compared. So repairs now wait for a gap that the bucket is about to be asked for.
- A damaged piece of a checkpoint stopped the fetch, so only eight were mended at each try.

## The history from before a migration, and the days' books

Neither can be made from blocks, and peers gave neither. Books were already under a root. The old chain's files are now listed, with their hashes, in what the genesis commits to. So one request serves both, and each file is checked alone. The price: archives that differ in which old signatures they have now make different bundles.

## Old receipts, and indexing

Reading one old outcome hashed its block's whole record and its batch, though the group's root checks all that is used. It now hashes only the group, and keeps a block's outline long after its contents. `BenchmarkRetries`, over twelve blocks of 100,000, one run each on one core: 348 µs to 78 for a lone receipt, and 613 to 292 for a hundred in a row.

An archive indexed refs in the queue that saves checkpoints, and up to 16 steps went first. Once it was six blocks behind, each step read and hashed a whole block again, just when the machine was busy. The index now has its own queue, and takes the last million refs from memory. A retry that the memory answers no longer asks the index. **We have not measured what this gives at full size,** nor shown that indexing caused the 12.6 s of [run 2](full-size.md).

## What a returning node fetches for refs

A whole checkpoint of a ledger with 600 accounts and 180 members, at its largest during 7 million refs, was 78 MB with blocks of 6,000 and 65 MB with blocks of 100,000. The members' heads are under 0.2 MB of that. Blocks that it skipped come later, in the background.

## A hundred million transfers

One run of `OldHistory` with `-days 63`, before statements were made faster: a start took 0.3 s, an old receipt 0.5 s, and statements of 10,000, 83,000 and 640,000 movements 1.2, 1.8 and 5.0 s. A new archive took up the history in 0.7 s.

## Timed through the client

These are for a market of 1.6 million transfers a day, through the real client, from an archive that has just started. The store is SeaweedFS, with 30 ms added to each request. All share three or four cores. One run each, of `go test ./internal/ledgernode/bucket -run - -bench OldHistory -benchtime 1x -timeout 0 -days 6`.

| | No bucket, 10 million transfers | Bucket, 10 million |
|---|---|---|
| A start | 0.3 to 0.5 s | 0.3 to 0.4 s |
| An old receipt | 0.01 s | 0.35 s |
| A day's statement of 10,000 movements | 0.5 s | 0.7 s |
| Of 83,000 | 1.8 s | 1.3 s |
| Of 640,000 | 4.4 s | 3.6 s |
| A new archive takes up the history | | 0.6 s |
