# Bug 543: only the first request is rejected

An independent model-run test of the clients and connectors found it. If a `sese.030`'s header was refused, its other requests got no reply.

**Cause.** A fault of the whole message was given to request 0.

**Fix.** Each request gets it.

**Cost.** None.

**Test.** `TestEachRequestUnderARefusedHeaderIsAnswered`.
