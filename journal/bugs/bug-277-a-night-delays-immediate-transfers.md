# Bug 277: on small machines, a night delays immediate transfers

**Mended, with little to spare.** With tails, a paced clock, and the day's books put off, the worst such wait was 9.2 s in one run.

**How it showed.** When 500,000 trades fell due just as the largest 30% of stake was killed, immediate transfers waited up to 45 s on the standard deployment. No outcome was wrong. See [full-size.md](../full-size.md).

**Cause.** Not traced there. Heights took up to 8 s while the clock was behind, and the returning ledger nodes had to execute the night too. The clock's budget counts work and not time, so it doesn't shrink on slow machines.
On four full cores, clients that sent their open trades again after the kill took 39% of each node. That part is gone, since they now read [tails](../tails.md).

**Test.** `TestOpenTradesAreNeverSentAgainWhateverBecomesOfTheirRelays` for the clients' part. `tidelab workload --scenario night --validators 4` shows the rest on four cores.
