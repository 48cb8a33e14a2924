# Bug 61: one relay's answer took a desk or an observer to gigabytes

**Found by.** The review of the clients and the API.

**How it showed.** An answer of 16 MiB of empty elements took the client's heap to 1.6 GiB, and it accepted 128 MiB from each relay. An observer took 0.6 GiB for 16 MiB.

**Cause.** Only the server counted a message's elements before it decoded them.

**Fix.** Package `frugal` counts the fields at every depth, for the server, the client and the observer. The client accepts 4 MiB a message, and 64 MiB only for an authorisation or the receipts of many refs. An observer accepts 4 MiB of handovers. Both now speak gRPC, whose errors are in headers of at most 64 KiB: Connect's own errors are JSON, and could be filled with empty elements in the same way. The items of a listing are checked page by page.

The first fix bounded one message, and missed a listing of many: a liar could send 16 million positions of any length, or 890 MB of a statement, and TypeScript's `fetch` had no limit at all. Now a client keeps only 8 MiB of a node's pages (32 MiB of JSON in TypeScript). It allows four times as much each time that credible nodes have gone over. A longer statement is only hashed, and is read again once its proof fits that hash. At first TypeScript took another member's proof for that too.

**Cost.** A listing over the allowance is read more than once, which takes up to two and a half times as long. Memory is still up to about ten times the allowance, for each liar that is asked.

**Test.** `TestAnAnswerOfEmptyElementsIsNotDecoded`, `TestAMessageOfEmptyBatchesIsNotDecoded`, `TestElementsAreCountedWhereverTheyAre`, `TestAListingIsKeptOnlyIfCredibleNodesSayThatItIsSoLong`, `TestALongStatementIsKeptOnlyOnceItHasBeenFoundTrue`, sdk/typescript/test/client.test.ts
