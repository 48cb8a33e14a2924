# Bug 1063: rows are late while a fifth of stake lies and floods

**Open.** In the scenario `breach` on [the standard deployment](../roomy-deployment.md#the-standard-deployment-after-the-changes), rows waited up to 12.4 s while 10% of stake equivocated and 10% lied and flooded, at 10,000 a second.

**What is known.** On the roomy deployment a pair of blocks took 2.4 s meanwhile, against 0.6 s, and every step was slower. Banning leaves that vote at every relay [saved 40% of the packets in the simulator](../backlogs-and-returns.md), and none of the wait. No profile of it has been read.

**Test.** None. It has shown only at full size.
