# Bug 240: after large relays restarted, the TypeScript client stayed with the small ones

**Found by.** A review of the fix for [bug 223](bug-223-typescript-among-silent-relays.md), which caused it, on real processes.

**How it showed.** The 8 largest of 24 relays were killed and restarted. Half a minute later the other 16, with 28% of stake, were paused or withheld endings.
Of 16 clients with one dated payment each, 5 to 11 heard of its ending over 10 s late, and the worst after 92 s. No answer was wrong.

**Cause.** One failed call took a relay out of the steady five until it answered. Only the sixth place would ask it again, after all the others, at 10 s each.
So the steady five became those that had never failed, which is no draw by stake: a faulty relay need never fail.

**Fix.** The first five of the draw are asked whether or not they have failed. One that has failed has a stand-in until it answers.

**Rerun.** In one run with the 16 paused and one with them withholding, no client was late, and the worst took 3.0 s.
Bug 223's case, with 16 paused, was run twice. On two cores that other networks were also loading, 154 of 390 endings were late, the worst at 27 s, though no trade went over 4 s with only paused relays asked.
We take that for a lack of processor time, but have not proved it. In the second run none was late, and the worst took 8.6 s.

**Cost.** While some of the first five are down, a trade is followed at up to eleven relays instead of six, and one that refuses connections is tried again every second or two. We have not measured that with thousands of open trades.

**Test.** sdk/typescript/test/following.test.ts
