# Salts: keeping a hash from confirming a guess

**The problem.** A leaf was the hash of an outcome and a body. A ref is often a counter, and the members, bond and quantity have few
likely values. So anyone could hash guesses until one matched the root of a one-leaf block, which is in a public header, or the sibling hash in
their own receipt. A review recovered another member's transfer that way in about a second. A header's `state` had the same flaw, since it
hashes only things that can be guessed. Its `contents` did not, because a batch's digest covers the signatures.

| Where the salt comes from | Retries | A desk with simple code of its own | Cost | |
|---|---|---|---|---|
| The desk, in the terms | A retry from a fresh process would be another instruction | Unprotected if it sends zeros | 16 bytes more in a body of 46 | No |
| The desk, beside the expiry | Fine | The same; and a cosigner must trust the sender's salt | The same, in every batch and on disk | No |
| A hash of the instruction's own signature | Fine | Protected | Signatures must be kept for old receipts, and for unmatched instructions in checkpoints | No |
| The proposer, at random | Fine | Protected | A new field in blocks; a faulty proposer sends zeros | No |
| **A seed for each block, from its batches' digests and the running hash** | Fine | Protected | 32 bytes a block on disk, 16 a receipt | Yes |

Only the last was built; the others were set aside on these arguments.

**Why the running hash is in it.** Batches' digests alone fail twice. A block with no batches can still have leaves, when an unmatched instruction
expires. And a member alone in a block knows all of its signatures. Chaining the seeds means that one unknown signature, at any time since genesis,
keeps every later seed secret. It also hides `state`, with no further work.

**What it costs.** CPU for a transfer in `go test ./internal/ledgernode/replica -run - -bench Blocks/two -benchtime 40x -cpu 1`, three runs of each side by side
on a shared machine: 2.35 to 2.54 µs before, and 2.64 to 2.75 µs after. At 3,000 transfers a second that is under 0.001 core. Instructions, batches and signing are unchanged.

**What is left.**
- A path's length, and the root of an empty tree, show roughly how busy a block was.
- The genesis file's `opening` confirms a guess at *all* the opening positions together. That matters only on a network with very few.
- A validator that knows a seed can publish it, as it can publish the block.
- The secret rests on a batch's digest covering its signatures. `TestNoPublishedHashConfirmsAGuess` fails if that ever changes.
