# Bug 109: a burst of 900 submissions by the TypeScript client waited over 10 s

**Found by.** A developer, during the work on bugs 48 and 52.

**How it showed.** On four relays and four cores, the worst of 450 simultaneous submissions waited 7.0 s, and the worst of 900 waited 14.3 s. Of 2,000, many had no receipt after a minute.

**Cause.** The client, and neither the node nor too few cores: it used 14.6 s of processor time in those 14.3 s, and has one thread. Each copy of each instruction took a connection and a handshake, and another whenever it asked again. It got slower as its patience ran out and it sent more copies.

**Fix.** Instructions that go to the same node within 50 ms share a call, up to 64 of them. The worst waits are now 1.0 s for 450, 2.3 s for 900 and 2.5 s for 2,000, which take the client 1.5 s of processor time.

The first fix missed that each receipt has its own proof of finality. With proofs of about 100 KB, 64 receipts were too long for one answer, and went on failing together. Now such a call is halved until it fits.

**Cost.** An instruction that closely follows another waits up to 50 ms. A shared call returns when all its instructions are done, so one that stays pending can hold the others' receipts for up to 3 s.

**Test.** sdk/typescript/test/client.test.ts
