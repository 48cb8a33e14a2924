# Bug 91: a forged ticket on a closing block, and other tricks that take the sum past 10 s

**Known issue.** By arithmetic, an attacker with 30% of stake can now and then keep a transfer waiting for a few seconds over 10, by [combining known tricks](../timers.md#what-the-sum-does-not-cover). No answer is wrong: wait for the receipt, and don't send the transfer again under a new ref.

**Found by.** The review of consensus, and the review of the limits that our documents admitted.

**How it showed.** A faulty collector put a ticket with no signature on a closing block, and relays sent their votes to it in place of the honest proposer. That could add 1.4 s to the protocol's sum of 9.8 s.
The protocol lists eight more tricks that the sum leaves out. On 40 equal stakes, `flicker` kept a simulated desk waiting for 10 s or more in 4 seeds of 231, and 12.9 s at worst.

**Cause.** A block's hash doesn't cover its ticket, and only the ticket of a block that a committee had validated was checked. For the rest, the sum has only 0.2 s to spare.

**Fix.** A block without a proposer may have no ticket, and whoever sends one with it is banned.

**The veto is much rarer.** With every trip at 75 ms it was the worst of the six strategies that we played so, and took 9.5 s, or 9.7 s with framing. The attacker's own votes gave some relays the attestation early, and they gave up on the seal `T/6` later, before an honest round could end.
They now wait for a whole round from the block's ratification too, as the sum always allowed. In 36 seeds of `veto-blocks` the p99 fell from 7.5 to 6.4 s, and the worst wait from 9.5 to 7.8 s. An attacker that has all of the round's collectors can still delay the seal for longer.

**`flicker` was a fault of the study's desk.** In the four runs that we traced, the transfer was sent to four or more relays in turn, each within a trip of its being cut off. That desk waited 2 s for a relay that never got the transfer, which is just the attack's period. The Go client waits 0.35 to 1 s. The TypeScript client sent two copies at once, and four more after 3.2 s.
A first remedy had the desk wait 0.7 s, which is quicker than either client can be. Now it waits the 2 s for the first two such relays, and only after that 1 s, so it sends no copy sooner than either client would.
In 120 seeds the old desk was late in 4 before the mempool got its lanes, and in 5 after, with the same p99. One of those 5 was the seed of the tests. With the new desk none of 300 is late, and the worst waits 9.1 s. With the real Go client, 40 runs of 9,000 rows had none late, and the worst waited 6.0 s.

**The TypeScript client was slower than that desk in another way.** The desk has always turned from a relay that is gone after 0.7 s, and the client waited 3.2 s for one that was silent. Now it sends its third copy after 1.3 s, and another every 0.64 s.
We gave a study's desk each of the two schedules, with relays drawn blindly for each transfer, and played 30 seeds on 40 equal stakes. The worst wait fell from 9.2 to 6.4 s under `flicker`, and from 9.2 to 6.0 s in an outage.
With the studies' own desk the same seeds give 6.5 and 5.0 s: it replaces all its dead relays at once, and never picks a faulty one. So their waits measure consensus, and it is the plays, with the real Go client, that measure failover.

**The other tricks are open.** We built one remedy or two for each, and played 12 seeds on 40 equal stakes, at the usual distances. None was worth keeping.

| Attack | Remedy | p99 and worst wait before, in seconds | After | |
|---|---|---|---|---|
| `distract-relays` | Relays pass a validated block to the tickets' proposers, which tell everyone | 5.56, 7.02 | 5.42, 6.80 | Within the noise |
| | Relays wait for no validated block | | 5.53, 6.91 | The same, and it is the vote flood |
| `strand-leaves` | The first of those | 5.63, 7.21 | 5.48, 7.32 | A quarter more traffic |
| | A lower iteration waits its turn too | | 5.87, 7.36 | A quarter of the heights are retried |
| `hide-and-strand` | Ask every relay for a missing block at once | 6.18, 6.68 | 6.19, 6.98 | No gain |
| `late-then-spoil` | Votes on a ticket's block go to the anchors at once | 5.01, 6.17 | 4.68, 5.21 | A gain, but on 2,000 validators that is [five times the anchors' traffic](../anchors.md#on-real-machines) in every outage |
| `frame-proposers` | The second ticket waits `T/2` | 4.46, 5.72 | 4.48, 5.23 | It leaves too little time to canvass |
| `veto-blocks` | Relays ignore a Request certificate while their own wave runs | 6.02, 7.02 | 5.11, 6.75 | The p99 of `skip-first-wave` rose from 5.18 to 5.83 |

No attack that is written stacks all of its tricks on one transfer, so these figures can't show that the sum holds. To get it under 10 s with a rival takes about 3 s out of it, and the censor's height (3.8 s) is the only term that large. That is a new rule for censorship, and has not been built.

**Cost.** On a quick network, a seal that really is spoilt is given up about 0.35 s later. The sum is unchanged. The TypeScript client asks up to five relays in a healthy wait of 2.7 s, where it asked two. They have the instruction already, so each costs a call, a lookup and a receipt, and with `pinnedPost` [a handshake](bug-46-empty-submissions.md).

We also had a relay pass a validated block on to all others if it came late. The marked test still failed: where that block can't be ratified, everyone then waits for it.

**Test.** `TestAClosingBlockCannotBeGivenATicket`, `TestAnAttestationThatIsShownEarlyEarnsNoVeto`, `TestRelaysThatAreCutOffInTurnKeepThePromisedWait`, `TestTheClientKeepsThePromisedWaitThoughItsRelaysAreCutOffInTurn`, and the TypeScript client's "turns from silent nodes as soon as the desk of the simulator's studies does". `TestARivalThatFewRelaysAreShownHoldsUpNoHonestBlock` is expected to fail, and shows one trick's cause.
