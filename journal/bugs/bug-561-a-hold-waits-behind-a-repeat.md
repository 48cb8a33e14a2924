# Bug 561: a hold waits behind a repeat

An independent model-run test of the gateway's fixes found it. A batch repeated an open trade's instruction. That trade's hold waited for the batch, and it settled.

**Cause.** The repeat waited for room like any instruction, and held up its `TxId`.

**Fix.** A repeat that stands before a hold or a cancellation is rejected at once.

**Cost.** None.

**Test.** `TestNoKindOfBacklogMakesATurnLong`.
