# Bug 757: a `Submit` settled, and gRPC refused its answer

**Found by** a model-run trial with `grpcurl`.

**How it showed.** 4,096 transfers settled. Their answer had 5,013,378 bytes, and the caller got only `ResourceExhausted`, which reads as "try again".

**Cause.** gRPC's libraries take 4 MiB by default. Listings and streams are paged well below that, but `Submit` and `GetStatus` have a receipt for each instruction.

**Fix.** Over gRPC those two leave out their last receipts until the answer fits, and mark the statuses `abridged`. Every outcome stays. Leaving out only the `fields` would not do for a large table, whose proofs are longer. A lower limit on requests would refuse the largest envelope.

**Cost.** A program that has raised its own limit now asks twice. The Go client's `GetStatus` gets everything, as released builds expect. A page of open trades can still exceed 4 MiB if the caller asks for a large `page_size`.

**Test.** `TestTheLargestSubmitGetsAnAnswerThatGRPCTakes`, `TestSharedProofsOfThousandsOfBlocksAreAbridged`
