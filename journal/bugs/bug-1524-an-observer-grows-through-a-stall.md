# Bug 1524: an observer grew through a stall, with each repeat

**Found by** an independent model-run test of machines and their limits.

**How it showed.** A desk repeated one request of 10,000 payments after each 503, through `serve` and its own observer. That went from 101 to 227 MB in 100 s.

**Cause.** `forwarder.Submit` kept a copy after its desk had stopped waiting. It told copies apart by the envelope's hash, and each repeat is signed anew.

**Fix.** An envelope is given up once each of its instructions has an answer, or a newer copy with the same terms and signers. We did not keep the first copy instead, since it may expire before the newer.

**Cost.** A hash and a map entry for each forwarded instruction.

**Tests.** `TestAnObserverKeepsOneCopyOfAnInstructionHoweverOftenItIsSigned`, `TestAnEnvelopeGoesOnUntilEachOfItsInstructionsHasAnAnswerOrANewerCopy`.
