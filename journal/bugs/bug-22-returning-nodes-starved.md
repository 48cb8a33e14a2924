# Bug 22: returning nodes lowered their priority, and other work starved them

**Found by.** The review of the test suite.

**How it showed.** Beside other work, a restarted validator was in reach of a quorum for 38 s and never voted, while the chain stood still. Its ledger node had 0.01 of a core. `make test` failed so now and then, when run as root.

**Cause.** A returning validator took a niceness of 10, and its ledger node 15, for up to a minute. That was meant to let those who vote go first in a stampede. But the kernel also lets every other program go first, and gives it 10 or 30 times as much.

**Fix.** The rule is gone. A validator has the usual priority from its start, and a ledger node a niceness of 5, as they always had without the right to raise a priority. The systemd unit no longer asks for that right.

We weighed standing back only while the chain moves. But a starved process is the last to learn that it has stopped, and one that is starved beside a moving chain still misses its 10 s.

**Cost.** Those who return now compete with those who vote. In the simulator, on 2,000 validators, the worst wait of `tag-team` went from 3.57 to 3.94 s, and that of `cutoff-whales` from 9.38 to 6.31 s.
On a simulated computer that barely carries its load, with 48 validators on three cores, an outage went from no late row to 42,177.
On real processes the worst waits were shorter. These are three runs each, in turn, of `tail-stampede` on 500 validators and 32 cores, which is [too crowded](bug-77-collapse-on-crowded-machines.md) either way:

| | Worst wait | Late rows, of 866,732 | The last of 200 votes again after |
|---|---|---|---|
| Before, `f8f380f5` | 33, 47, 36 s | 227,000, 273,000, 190,000 | 81, 74, 58 s |
| After, `2533ca8c` | 27, 27, 23 s | 318,000, 179,000, 161,000 | 60, 46, 46 s |

The first two runs before the change waited far longer for their machine's host than the others.

**Test.** `TestANodeThatTheChainWaitsForHasThePriorityOfOneThatIsBack`. It failed with 10 and 15, as root.
