# Protocol version 4 at full size

## The question

Lead uplinks, 32 batchers, a home relay, flat trades, a clock without pauses and blocks that pace themselves were each measured on one machine, or in the simulator. Neither has what made `76608ced` miss: up to three ledger nodes and fourteen leaves on two cores, where [each waking costs hundreds of microseconds](packets.md), and 600 processes that return at once. Do the peak day, the night and the grey day now keep their limits on the standard deployment? If not, which step is late, and what do the machines do meanwhile?
