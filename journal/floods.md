# One member's flood

Blocks have room for over 100,000 instructions a second, far more than validators can check and execute, and every queue was first come,
first served. So one member could make everyone wait.

**Measured** with 16 validators (8 relays) on 4 cores of a shared machine, and 179 members sending 1,000 transfers a second for 50 s through
`tidewater bench --attach`. For 30 s a throwaway program sent every node parcels of 1,024 valid instructions of one more member's, as fast as they were
taken. The waits are the other members'.

| | p99 | Worst | Rows over 10 s | Flood taken, a second |
|---|---|---|---|---|
| Before (`7b50caf`), two runs | 29.3, 31.0 s | 40.0, 42.0 s | 28,149 and 32,615 | 40,000 |
| With [turns](../docs/network.md#batches), two runs | 7.9, 6.8 s | 8.4, 8.0 s | 0 | 24,000 and 27,000 |

The price: with 8 validators on 8 cores, and one honest member sending nine-tenths of 14,000 a second, p99 went from 4.18 to 4.55 s (one run each).
In the generated workloads the busiest member sends 2%, and the rule never applies.

The allowance could fall to 4,096 in those runs. It now stops at 16,384: an outage makes blocks late too, and three late blocks would have
held back an honest member that sends most of the usual load. We have not repeated the runs since.

**Not built.** A quota at each node can't work: a desk uses 12 nodes and a flooder all of them. A fixed quota for the network would cap a large honest
member on machines with room to spare. Counting final outcomes can't be framed by replays, but learns of a burst 4 s too late.

**What we had wrong.** In the first three runs the flooding member also had rows in the honest load, which one client sent for everybody. A node refuses a
parcel whole, so other members' rows waited with the flooder's, up to 21 s. That remains so for members who share a client.

It has not been measured at full size. There 130 relays spend a member's room at once, while the rule reckons with 32, so a burst can be four times the allowance.
