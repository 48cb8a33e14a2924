# Bug 74: replays from 29% of stake leave most rows unanswered

**Known issue.** Faulty relays can send replays as fast as the others can read them. If relays have no processor time to spare, most transfers then get no answer until the attack ends, and more cores only raise the rate that it takes. No answer is wrong. The operators' remedy is to take those relays' stake away.

**How it showed.** In the simulator, 24 equal validators on 8 cores carry 3,000 rows a second with a third of their time. With 29% of stake playing `replay`, 195,901 rows of 240,000 had no answer.

**Cause.** A batch costs its sender nothing. A relay takes twelve blocks' worth from others whatever its own speed, and reads and decodes even what it then drops. Honest proposers fill blocks with the replays, which frees the senders' room, and a full block is followed at once. So nothing limits the rate.

**Fix.** None yet. A prototype that limits each relay's rate by its stake, and names no batch without a fresh instruction, left no row late, with 7.2 s at worst. It needs clients that spread their load, and it can be evaded through forwarders.
[Rationing by sender](rationing.md) has the design, the figures and the steps.

**Test.** `TestReplaysCostOtherRelaysAtMostABlockInEachInterval`
