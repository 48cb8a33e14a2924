# Bug 231: in an outage, the TypeScript client's shared calls can make an ending late

**Mended** by [the feed](../typescript-client.md#open-trades). It was so: a TypeScript client that follows several open trades can hear of an ending 5.5 s after its block. If an outage has also delayed that block by over 4.5 s, the ending is more than 10 s late: 11.6 s was seen. No answer is wrong. The Go client has no such wait.

**Found by.** A tester of the clients, on real processes, beside [bug 223](bug-223-typescript-among-silent-relays.md).

**How it showed.** In one round, 16 of 24 relays were killed, with 28% of stake. Blocks came up to 5.9 s after a trade was due, and 9 of 390 endings took 10 to 11.6 s. The Go command's worst was 8.2 s.
In a second round, after the fix for bug 223, no block was over 2 s late, and so no ending was late.

**Cause.** A call that open trades share returns when all of them have news, or after 5 s, and the next is gathered for 0.5 s. That is the cost of [bug 179](bug-179-typescript-open-trades.md)'s fix, and it adds to the outage's own delay.

**Fix.** None, and we tried none. A shorter wait would have the client ask about every trade more often, which makes [bug 190](bug-190-typescript-asks-about-every-open-trade.md) worse. Both take a call that gives only what is new, as the Go client's stream does.

**Test.** sdk/typescript/test/following.test.ts has one that is expected to fail.

**Later.** [Mended](../typescript-client.md#open-trades), and that test now passes.
