# Bug 243: the TypeScript client stayed with relays that had had a third of stake

**Found by.** A tester of the fix for [bug 223](bug-223-typescript-among-silent-relays.md), which caused it, on real processes.

**How it showed.** The operators cut eight relays from 72% of stake to 22%, and those then withheld endings. In each of two runs, one client of ten had no ending 45 s after its trade was due.

**Cause.** A client asked no other relay while its steady ones had a third of stake, by the table that it knew. No call failed and no receipt came, so it never learnt of the handover.

**Fix.** It always asks one other relay, each in turn. Our first fix took that only from beyond the five steady ones, so a tester showed the bug again on networks of four and five relays. Our second let a steady relay keep that place, which left 2 clients of 20 without an ending.

**Cost.** One more call, where the steady relays have a third of stake. If the others withhold too, each takes its turn of up to 10 s.

**Rerun.** On four relays and on five, none of 20 clients was late, where 6 to 10 had had no ending. In the first case, with the first fix, all ten clients got theirs, but two only after 11.4 and 20.8 s, as the cost above says.

**Test.** sdk/typescript/test/following.test.ts
