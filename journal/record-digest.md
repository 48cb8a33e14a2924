# A block's results cover its stored outcomes

**The problem.** A relay that fills a gap can't execute the block, so it takes the block's *record*, its outcomes as they are stored, from a peer.
We checked each part of a record against the Merkle root of the outcomes, and took that for enough. A review showed that it was not.

- The root doesn't fix the number of leaves. A liar sent one true group, and then a record of one leaf whose "group" had the block's whole root. Nothing was
  left to check, so it was stored. With one liar among three peers, an archive lost the receipts of 46 of 70 blocks. With two true groups first, the relay panicked.
- The scrub read checksums, and the false record's checksum was right.
- A part was a record with most of its leaves left out, so a short last part failed a bound that was meant for whole records. A record of 1,059,124 bytes got all three honest peers banned.

Looking for more of the kind, we found that a leaf's hash doesn't say whether its instruction came in this block or an earlier one. A liar could change that, and
the record would give sound receipts. But an archive would leave the leaf out of its index of refs. Observers, which fetch a record whole, were open to this too.

| Option | Why not, or why |
|---|---|
| Require every part to have the same head | A liar who answers first chooses the head, and the honest peers who contradict it are banned. |
| Put the last group in every part | That does prove the number of leaves. But the stored form can still be changed in ways that the leaves' hashes don't show, and the scrub would have to hash every leaf again. |
| **Have the summary cover the record's bytes, a MiB at a time** | Chosen. Only one record passes, a part is checked with two hashes and no decoding, and the scrub can afford the same check. Checkpoints already travel in this way. |

We reasoned about the first two, and built neither.

**The price.** The stored form of a record is now part of the protocol, as a checkpoint's is, so changing it takes a new version. A record is encoded when its block
is executed and not when it is saved, and is hashed then and at each read. It takes about two bytes for each transfer.
