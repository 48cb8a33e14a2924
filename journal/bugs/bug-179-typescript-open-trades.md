# Bug 179: following open trades took all of the TypeScript client's thread

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** One client entered 5,000 dated payments in a minute, and followed them until they were due. First receipts took up to 16 s, and its ordinary payments 12 s. Even 300 open trades took most of a core.
With a core of its own it did no better: 18.5 s for a first receipt, and 16.9 s for an ending.

**Cause.** The client asks several relays about each open trade every few seconds, and did needless work each time. Every answer repeats the newest step, which was verified again: that was about 30 s of a profile of 100 s.
Each trade weighed its relays ten times a second, writing out every relay's key to do so: 10 s. And trades shared a call only if their steps had the same height and they asked within 50 ms, so a few trades took as many handshakes as thousands.

**Fix.** A step at the height that is known already is not read. A node that lies about the height gains no more than by sending no step.
Open trades share calls whatever their heights, up to 256 that ask within 0.5 s, and never with new instructions. Such a call waits 5 s, for steps after the lowest of their heights.
A trade weighs its relays when a call ends and once a second, by names that are worked out once for each table. It then goes at once to relays with a third of stake, or else to six, where [bug 80](bug-80-ending-withheld.md) had it add one each 0.1 s. Base64 is decoded by a plain loop.

**Rerun.** On 10 validators and three cores of a busy machine, the worst first receipt of the 5,000 took 3.4 s, the worst ordinary payment 2.6 s, and the last ending came 8.8 s after it was due. With one of those cores for the client alone, they were 3.9, 4.9 and 9.7 s.
With 300 trades the client used 28 s of processor time, where it had used 73 s. The burst of [bug 109](bug-109-typescript-bursts.md) is still mended: the worst of 900 submissions at once waited 2.7 to 4.4 s before this fix, and 2.9 to 3.6 s after it.

**Cost.** A step or an ending of an open trade can be held up for 5.5 s by the others in its call, where that was 3 s. Once a trade is open, `submit` takes up to 1 s to notice that its signal has aborted.
A fixed list of nodes with `pinnedPost` has six follow each trade, since their keys are not known until they are called.
The work still grows with the number of open trades, because a call tells of all its trades, whether or not they have news. Following 5,000 took two thirds of a core. With 10,000 the worst first receipt took 8.0 s, and the last ending came 13.5 s after they were all due, which is still too late: that is [bug 190](bug-190-typescript-asks-about-every-open-trade.md). The Go client's stream sends only news.

**Test.** sdk/typescript/test/following.test.ts
