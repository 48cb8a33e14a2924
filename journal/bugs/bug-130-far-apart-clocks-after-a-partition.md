# Bug 130: after a partition, a bare quorum whose clocks are far apart takes up to 8 s to resume

**Known issue.** If a partition stalls the chain, and the quorum that then forms needs validators whose clocks are minutes apart, the first receipt can come 8 s after the partition ends, where 5 s are promised. No answer is wrong. Keep the clocks right.

**Found by.** A review of the fix for [bug 93](bug-93-no-resuming-by-itself.md).

**How it showed.** In the simulator, with a third of stake away and clocks five minutes apart, no validator reached any other for 15 s. On four validators 2 seeds of 12 then took over 5 s, and on seven as many. With false refusals 7 did, on seven. The worst took 5.9 s.
With equal clocks it was 3.3 s. With partitions of 15 to 18 s, the worst took 7.7 s.

**Cause.** Four waits follow one another. The times are from the trace of the test's seed 19, which takes 6.1 s.

| Wait | Took | Why |
|---|---|---|
| Until anyone speaks | 1.0 s | Nothing tells a validator that a partition has ended, and in a long stall it repeats itself only every 3 s (`backOff`). So this takes up to 3 s. One that has restarted greets at once, which is why bug 93's tests miss it. |
| The stalled height and its closing block | 0.4 s | The Refusal ends it at once, as it should. |
| The next height | 3.0 s | Every candidate must jump, and the slow clock refuses them all. The trial takes 2.2 s, the requests 0.5 s since they first go to the collector that is away, and the empty block and its closing block 0.3 s. |
| The first height that keeps to the grid | 1.7 s | With a bare quorum its first iteration often fails, and a ticket wins. |

The last three alone can take 5 s.

**Fix.** None yet. We tried repeating every second, however long the stall. That is not enough, and it triples the repeats just when relays may be overloaded, so we didn't keep it.

| 80 runs, on four and seven validators, with partitions of 15 to 18 s | Over 5 s | Worst |
|---|---|---|
| As it is | 40 | 7.7 s |
| Repeating every second | 7 | 5.6 s |
| As it is, with equal clocks | 0 | 4.1 s |

A second attempt also sent votes straight to the anchors after a Refusal, which gained next to nothing: 48 of 480 runs took over 5 s, and the worst 5.8 s. Repeating every half second as well, in place of a probe, left 15, and 5.3 s.
In some of those the stalled height had ended within 0.4 s, so no probe can be enough.

So the trial would have to go too. But it is what keeps a false Refusal from [backdating what was sent in the stall](../backdating.md), and the refuser may hold 1% of stake, so no weight of refusals can stand in for it.
What is left to try is a cheap probe every second, together with a proof that the quorum needs the refuser, which would let the trial end early. That changes how blocks are dated, so it needs the model first.

We also weighed dropping the trial and the Refusal altogether, now that every envelope says when it was sent. That would end the bug and remove a mechanism. But a desk can lie about that time, and after a stall an honest proposer would then backdate its instruction. So the trial stays.

A third attempt shortened the trial. After a Refusal, a ticket whose lower rival had had its timeout was dated only as late as its contents needed. Of 80 such runs 17 took over 5 s, and the worst 7.3 s. With repeats every second too, 7 did, and 5.5 s.
The marked test then passed, but only by its seeds. We kept neither.

A fourth, brief attempt went at the last wait, on a guess from [bug 272](bug-272-a-stall-and-a-slow-clock.md): that the slow clock opens that height late, and refuses its first candidate as censorship. We had it excuse such candidates after an emergency block, and then also open the height at once. With the marked test's partition, 2 seeds of 80 took over 5 s, and the worst 5.8 s, with either and with neither. We did not trace why.

**Test.** `TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSecondsOfAPartition` is expected to fail.
