# Bug 22: returning nodes lowered their priority, and other work starved them

**How it showed.** Beside other work, a restarted validator was in reach of a quorum for 38 s and never voted, while the chain stood still. Its ledger node had 0.01 of a core. `make test` failed so now and then, when run as root.

**Cause.** A returning validator took a niceness of 10, and its ledger node 15, for up to a minute. That was meant to let those who vote go first in a stampede. But the kernel also lets every other program go first, and gives it 10 or 30 times as much.

**Fix.** The rule is gone. A validator has the usual priority from its start, and a ledger node a niceness of 5, as they always had without the right to raise a priority. The systemd unit no longer asks for that right.

We weighed standing back only while the chain moves. But a starved process is the last to learn that it has stopped, and one that is starved beside a moving chain still misses its 10 s.

**Test.** `TestANodeThatTheChainWaitsForHasThePriorityOfOneThatIsBack`. It failed with 10 and 15, as root.
