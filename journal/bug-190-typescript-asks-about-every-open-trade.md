# Bug 190: the TypeScript client is late if it follows many thousands of open trades

**Known issue.** One TypeScript client that follows over about 5,000 open trades can get their endings more than 10 s late. No answer is wrong. Share them among several processes, or use the Go client.

**Found by.** A developer, in the rerun of [bug 179](bug-179-typescript-open-trades.md).

**How it showed.** One client followed 10,000 trades that all fell due together. The last ending came 13.5 s after that, where 10 s are promised. With 5,000 it was 9.7 s.

**Cause.** The client asks several relays about every open trade every few seconds, and each answer tells of all its trades, whether or not they have news.

**Fix.** None yet, beyond bug 179's. It takes a call that gives only what is new, as the Go client's stream does.

**Test.** sdk/typescript/test/following.test.ts has one that is expected to fail.
