# Bug 1117: starved desks can get no receipts for 13 s while the chain goes on

**Open.** It was seen twice in the night on 64 validators, with 180 clients in one process on a contended host. Both silences ended soon after relays had returned, and their records are lost.

**What is known.** [Two cases like it were traced](../backlogs-and-returns.md#the-silences). In one the desks' process stood still while its host took most of its cores. In the other its handshakes with returning relays all ended at once, which is mended. That case still has a wait of 9.6 s, since the process gets 0.4 core for 3 s, and 180 clients need 0.9.

**Test.** None. It takes a starved machine, and the simulator's desks never lack time. It showed in the bench, with `tidelab workload --scenario night --validators 64` and 180 clients.
