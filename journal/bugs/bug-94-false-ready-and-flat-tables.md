# Bug 94: a false Ready stalls the chain, and a flat table is slow to start or can be held up

**Known issue.** A table of over 365 equal stakes can take 25 s or more to start, while its relays dial each other. Send no transfers until then.

**Found by.** The review of the limits that our documents admitted.

**How it showed.** An upgrade starts with 90% ready. Then 30% of stake, all of which had signed Ready, falls silent. 70% is honest and connected, but a seventh of that can't follow, and nothing is confirmed.
On 2,000 equal stakes in the simulator, the first rows waited 13.8 s while 1,407 relays dialled each other. By arithmetic, an attacker that owned the stand-ins for the anchors could hold one round up for a minute.

**Cause.** Nothing tells a false Ready from a true one, so 90% left too little to spare. On a flat table the stand-ins were drawn from the height, so an attacker could pick its validators to suit the draw. And every relay links to every other.

**Fix.**

- **A false Ready is mended.** A new version needs all stake but the 3.3% that 70% can spare. `spec/checks/readiness.smt2` proves that this is enough, and that nothing less is. New keys need no such rule, since a validator signs with them to ask for them. For new relays that are slow to fetch the ledger, [a limit](../limit-slow-new-relays.md) is left.
- **The hold-up is mended.** The stand-ins are drawn from the last closing block's hash. A faulty proposer can still [try out blocks](../timers.md#flat-stake-tables), which by arithmetic buys it one repeat or two, where it had six.
- **The slow start is open.** With 2,000 equal stakes the ledger share needs 1,407 relays, and a computer with 11 of them makes 16,000 ends of connections. So it is bound by the cores, and dialling in another order would not do.
  Their ledger nodes make as many again. At the simulator's 0.5 ms for an end, that is 16 s of a core before any packet is paid for, and two thirds of it would still be too much.
  What is left to try is [no full mesh for small relays](../many-relays.md#fewer-relays-with-fewer-leaves), which is a third role.

**Tried, and not kept.** We started 160 equal stakes, with 120 relays, on four simulated cores. Each figure is of one seed.

| | All vote after | Height 3 is final after |
|---|---|---|
| As it is | 13.1 s | 36.7 s |
| Ledger nodes dial only when they have something to send | 10.1 s | 27.1 s |
| Two first dials and eight repeated ones at a time, in place of 8 and 64 | 7.8 s | 31.8 s |

Neither comes near 10 s. The first would also put handshakes in the way of a relay's first batch, and the second would slow the return from an outage.

**Cost.** Over 3.3% of stake that is away or unwilling now blocks a new version, where it took 10%, until the operators retire it. All validators must have the same threshold and the same draw.

**Test.** `TestAFalseReadyDoesNotStallTheChain`, the story `upgrade`, `TestTheStandInsOfAFlatTableAreNotKnownBeforeTheLastClosingBlock`. `TestARelayOfAFlatTableStartsWithFewLinks` is expected to fail, and shows only the slow start's cause.
