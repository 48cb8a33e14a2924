# Bug 1524: an observer grew through a stall, with each repeat

**Open** for relays, and mended for observers.

**Found by** an independent model-run test of machines and their limits.

**How it showed.** A desk repeated one request of 10,000 payments after each 503, through `serve` and its own observer. That went from 101 to 227 MB in 100 s.

**Cause.** `forwarder.Submit` kept a copy after its desk had stopped waiting. It told copies apart by the envelope's hash, and each repeat is signed anew.

**Fix.** An envelope is given up once each of its instructions has an answer, or a newer copy with the same terms and signers. We did not keep the first copy instead, since it may expire before the newer.

The case that showed it now goes from 103 to 133 MB, which it allows.

**What remains.** Relays batch and store each repeat. A relay can't drop the older copy, since its batch is signed and may be in a block. Nor can it drop the newer, since the older may expire or be lost with its batcher. It could refuse a copy with `unavailable` while the chain is stalled, but that bears on how soon transfers resume, and was not tried.

**Cost.** A hash and a map entry for each forwarded instruction.

**Tests.** `TestAnObserverKeepsOneCopyOfAnInstructionHoweverOftenItIsSigned`, `TestAnEnvelopeGoesOnUntilEachOfItsInstructionsHasAnAnswerOrANewerCopy`. `TestARelayStoresFewCopiesOfAnInstructionInAStall` is expected to fail.
