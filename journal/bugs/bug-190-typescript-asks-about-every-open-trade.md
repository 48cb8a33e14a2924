# Bug 190: the TypeScript client is late if it follows many thousands of open trades

**Mended** by [the feed](../typescript-client.md#open-trades). It was so: one TypeScript client that follows over about 5,000 open trades can get their endings more than 10 s late. No answer is wrong. Share them among several processes, or use the Go client.

**Found by.** A developer, in the rerun of [bug 179](bug-179-typescript-open-trades.md).

**How it showed.** One client followed 10,000 trades that all fell due together. The last ending came 13.5 s after that, where 10 s are promised. With 5,000 it was 9.7 s.

**Cause.** The client asks several relays about every open trade every few seconds, and each answer tells of all its trades, whether or not they have news.

**Fix.** None, beyond bug 179's. We profiled the 10,000 again. While nothing happened to them, the client used 94% of a core, with no one cause: collecting garbage was the largest, at about a third.
Once they were due, it spent 3.3 s verifying their endings, and as long collecting garbage.

We then had a shared call ask again by itself, up to five times, about the trades that had no news. That spares each trade its timers, signals and weighing of relays. But such calls never merge, and each has a handshake, so it was no better, and we dropped it.

| One run each, with the profiler, on busy cores | Calls | Processor time | Worst first receipt | Last ending |
|---|---|---|---|---|
| As it is | 4,602 | 147 s | 12.2 s | 10.6 s |
| Asking again | 8,438 | 143 s | 5.9 s | 12.7 s |

It takes a call that gives only what is new, as the Go client's stream does. Even then one thread verifies only about 3,000 receipts a second.

**Later.** [The feed](../typescript-client.md#open-trades) mended it for a caller that gives its key, and `readers` for one that signs elsewhere: a key that can only read is enough. refs.test.ts has both tests.
A caller with no key at all still polls. That is now a stated limit: only the feed proves that nothing has happened, and it is private, so such a caller has to keep asking other relays in case one withholds an ending.
