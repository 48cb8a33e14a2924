# Bug 52: one member's idle calls stopped every TypeScript desk, and `Await`

**Found by.** The review of the clients and the API, and the review of the limits that our documents admitted.

**How it showed.** Sixteen `GetStatus` calls at each relay took all the places for waiting. Every `Submit` that asked to wait was then refused, and so was `Await` for a ref that had settled.

**Cause.** There was one semaphore for all callers, and a call that found it full was refused.

**Fix.** A call that finds no place is carried out without waiting, and its caller asks again. The places are shared by address: each gets no more than is still free.

**Cost.** One address can have 128 waiting calls, where it could have 256. Beyond that its callers poll, which adds up to a second. That made the TypeScript client's bursts slower still, which was [bug 109](bug-109-typescript-bursts.md).

**Test.** `TestWaitersAreBoundedAndShareThePlacesByAddress`, `TestAwaitGetsAReceiptThoughOtherCallsHaveEveryPlaceForWaiting`, sdk/typescript/test/hostile.test.ts
