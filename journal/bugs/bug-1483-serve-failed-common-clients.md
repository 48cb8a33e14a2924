# Bug 1483: `serve` failed common clients

**Found by** an independent model-run test of the public interfaces.

**How it showed.** Only eight requests in chunks were taken at once. A request of over 8 MiB got a broken pipe in Python, and not its 413. `false` was refused for `closing_leg` and `unsolicited`. Behind nginx, events came 100 s late.

**Cause.** A body of unknown length was weighed as the largest. The answer came before the body was read. Only the reader of CSV dropped a `false` that says nothing. And nothing asked proxies to pass a stream on.

**Fix.** A body takes room as it is read. One that is refused for any reason is read and dropped first, up to 128 MiB, if its caller has the credential. The first fix did so only for one that was too large, and an independent model-run test then got a broken pipe in place of a 429. JSON and CSV share the rule for `false`. A stream has `X-Accel-Buffering: no`. A request in chunks can now get its 429 halfway through.

**Test.** `TestRequestsInChunksTakeOnlyTheRoomOfWhatTheyHaveSent`, `TestABodyThatIsTooLargeIsReadToItsEndBeforeTheAnswer`, `TestFalseIsAnEmptyFieldUnlessItSaysMore`, `TestAStreamAsksProxiesNotToBufferIt`, `TestABodyThatFindsNoRoomIsReadToItsEndBeforeTheAnswer`.
