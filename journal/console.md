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

## Looking things up

Tried as a new user would, the page could say how the network was doing and nothing else. It also said "Healthy" in green at 70% of stake, where the alert warns,
and two of its headlines were the chart's extremes with a small label beside them. The blocks table was cut off at 1440 px, since it had a third of the width.

- **Search by hash** needs an index that the store doesn't have. Reading back through the chain would let any stranger cause a day's worth of reads. An index on disk
  would be one more file to repair. We keep four bytes of each hash in memory beside its height: 1.4 MB for a day, only on nodes with a ledger. The price is that a restart forgets it.
- **A desk's view** could have had a route of its own in package `console`. That would be a second way to private data, with its own checks and limits. It calls the API instead, so the loopback
  address now serves the API too.
- **Pages for looking things up don't refresh themselves,** and the blocks table stands still while the pointer is on a link. Rows that moved every second led to the wrong block.
- We had looked at the page in screenshots and still missed the cut-off table, because a sideways scroller hides its own bar. The browser test now compares each box's width with its content's.
