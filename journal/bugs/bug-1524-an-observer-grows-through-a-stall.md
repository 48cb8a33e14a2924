# Bug 1524: an observer grows through a stall, with each repeat

**Open.** Found by an independent model-run test of machines and their limits.

**How it shows.** A desk repeated one request of 10,000 payments after each 503, through `serve` and its own observer. That went from 101 to 227 MB in 100 s. The growth ends at 524,288 instructions, and the memory comes back after the stall. Relays store each repeat too.

**Cause.** `forwarder.Submit` keeps a copy after its desk has stopped waiting. `enter` tells copies apart by the envelope's hash, and each repeat is signed anew.

**Test.** `TestAnObserverKeepsOneCopyOfAnInstructionHoweverOftenItIsSigned` is expected to fail. No test covers the relays.
