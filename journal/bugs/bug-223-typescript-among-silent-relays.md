# Bug 223: with open trades, the TypeScript client was late when many relays were silent

**Found by.** A tester of the clients, on real processes.

**How it showed.** The 16 smallest of 24 relays, with 28% of stake, were paused. Of 390 endings, 49 came over 10 s after they were due, and the worst 21.8 s, though no block was over 2 s late.
With 28 of 40 paused, a client that followed as few as five trades waited up to 15.3 s for a new, plain payment. One that followed none waited 3.4 s.

**Cause.** Open trades and new instructions both took relays from the front of one line. A relay that answered about an open trade was put last, every 5 s, and a silent one only after 12 s.
So the line was no longer a draw by stake, and the silent relays collected at its front. A trade then gave them all its six places, and a new instruction had to get past them one by one.

**Fix.** An answer about an open trade doesn't move a relay in that line. Open trades have a draw by stake of their own, and stay with its first five relays, with stand-ins for those whose last call failed (which are [still asked](bug-240-typescript-stays-with-small-relays.md)).
The sixth place goes to each of the others in turn, lest those five all [withhold an ending](bug-80-ending-withheld.md). Fewer than five do if they have a third of stake.

**Rerun.** In two rounds with the 16 paused and one with them killed, none of 1,170 endings was late, and the worst took 6.1 s. In two rounds with the 28 paused, the worst of 73 plain payments took 2.4 s.
[Bug 190](bug-190-typescript-asks-about-every-open-trade.md) is as it was. With 5,000 trades on 24 validators, in one run each, the client used 77 s of processor time before the fix and 78 s after it, and the last ending took 8.3 and 8.2 s.

**Cost.** A client's open trades load the same five relays, and so large relays carry more of them. If those five all answer and withhold, the client tries one other relay at a time, where it tried six.
Six relays with under a third of stake can still all fall silent at once, and are then given up only after 12 s. With 30% of the relays' stake silent, the first five of a draw are among it for at most about one client in 400.
A fixed list of nodes is not drawn: its first five are the steady ones.

**Test.** sdk/typescript/test/following.test.ts
