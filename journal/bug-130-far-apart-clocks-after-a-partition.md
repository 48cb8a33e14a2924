# Bug 130: after a partition, a bare quorum whose clocks are far apart takes 6 s to resume

**Known issue.** If a partition stalls the chain, and the quorum that then forms needs validators whose clocks are minutes apart, the first receipt can come 6 s after the partition ends, where 5 s are promised. No answer is wrong. Keep the clocks right.

**Found by.** A review of the fix for [bug 93](bug-93-no-resuming-by-itself.md).

**How it showed.** In the simulator, with a third of stake away and clocks five minutes apart, no validator reached any other for 15 s. On four validators 2 seeds of 12 then took over 5 s, and on seven as many. With false refusals 7 did, on seven. The worst took 5.9 s.
With equal clocks it was 3.3 s.

**Cause.** We have not traced it. Bug 93's remedy still spends two empty heights, and its tests restart the validators. After a partition, the wait for what was lost to be sent again probably comes on top.

**Fix.** None has been tried.

**Test.** `TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSecondsOfAPartition` is expected to fail.
