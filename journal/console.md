# The console and the TypeScript client

## Which wait to show

A node can't see a desk's whole wait. Three stand-ins were considered, and only the last was built:

- **Door to final, for what was submitted here.** Exact, but empty on a node that no desk uses, and a clock reading for each instruction.
- **From the blocks' own times.** Free, but those are the proposers' claims, and an emergency block takes its parent's.
- **A batch's arrival to final.** The pool already notes when each batch came, so it costs one map lookup a batch, on any node.

Against `tidewater bench` on the same run (48 validators, 3,000 transfers a second, one busy machine): while 30% of stake dropped out, the console's
longest was 4.7 s and the desks' 4.78 s; across a stall, both were 28.8 s. But in the half minute after that stall, with the machine
overloaded, desks waited 10 to 13 s while the console's line fell back to about 4 s: they were queueing before the batch. So the page says that a
desk waits longer, and this figure must not be quoted as the wait.

Recording a block costs 0.5 µs (`BenchmarkUnwatchedBlock`), besides those lookups. The roll call is copied out of the core only on request.

## Verifying 2,000 validators' certificates in JavaScript

With @noble/curves in Node.js 20 on a busy machine, one run, all 2,000 signing:

| | |
|---|---|
| Unpacking the keys with the library, which checks each one's subgroup | 6.9 s |
| A first receipt, unpacking them without that check | 2.5 s |
| A receipt of another block | 0.3 s |
| Another receipt of the same block | 1 ms |

The subgroup check belongs with the proofs of possession, once for a genesis file, so it moved there. The page verifies in a worker.

## What writing a verifier from the documents found

It accepted a real receipt at the first try, and agreed with Go on every shared case. The documents were wrong nowhere, and silent on: the
genesis file's JSON, in which member ids are bare 64-bit numbers that `JSON.parse` rounds; the key file, where a guessed field name would have
signed with the wrong key version; whether a leaf's instruction must be valid; which height and iteration seed the committee; and how stages
are spelt in JSON.
