# Bug 61: one relay's answer took a desk or an observer to gigabytes

**How it showed.** An answer of 16 MiB of empty elements took the client's heap to 1.6 GiB, and it accepted 128 MiB from each relay. An observer took 0.6 GiB for 16 MiB.

**Cause.** Only the server counted a message's elements before it decoded them.

**Fix.** Package `frugal` counts the fields at every depth, for the server, the client and the observer. The client accepts 4 MiB a message, and 64 MiB only for an authorisation or the receipts of many refs. An observer accepts 4 MiB of handovers. Both now speak gRPC, whose errors are in headers of at most 64 KiB: Connect's own errors are JSON, and could be filled with empty elements in the same way. The items of a listing are checked page by page.

**Cost.** A listing may honestly have millions of items, so a liar can still make one long. It must now send well-formed items, which take up to about ten times their size in memory, and it has 30 s.

**Test.** `TestAnAnswerOfEmptyElementsIsNotDecoded`, `TestAMessageOfEmptyBatchesIsNotDecoded`, `TestElementsAreCountedWhereverTheyAre`
