# Bug 94: a false Ready stalls the chain, and a flat table is slow to start or can be held up

**Known issue.** If faulty stake says that it is ready for a change and then falls silent, the chain stalls until the honest validators that lack the new build or key have it. So upgrade or retire all but 3% of stake before you ask for a version. A table of over 365 equal stakes can take 25 s or more to start, and an attacker can hold it up for a minute.

**How it showed.** An upgrade starts with 90% ready. Then 30% of stake, all of which had signed Ready, falls silent. 70% is honest and connected, but a seventh of that can't follow, and nothing is confirmed.
On 2,000 equal stakes in the simulator, the first rows waited 13.8 s while 1,407 relays dialled each other. The minute is [by arithmetic](../docs/protocol.md#flat-stake-tables).

**Cause.** Nothing tells a false Ready from a true one, and a change that has started can't be withdrawn. On a flat table the stand-ins for the anchors are drawn in public, so an attacker can own them all.

**Fix.** None has been built. These were weighed by argument.

- Asking 96.7% for an upgrade would end the stall, since 70% can spare the rest. But 3.4% of stake could then block every upgrade. For a change of keys or stakes it would break the promise that a change takes effect with 70% connected.
- Better, and next to try: count as stragglers those who vote on blocks and don't sign Ready, and have relays refuse to start an upgrade while those hold over 3.3%, unless the operators' amendment says to go on without them. Absent stake then blocks nothing, and a veto can be overruled.
- For a flat table, draw the stand-ins from the parent's seal or a ticket, which nobody knows a height ahead. That defeats an attacker who picks its victims, and leaves one with a fixed 30% only its luck.

**Test.** `TestAFalseReadyDoesNotStallTheChain` is expected to fail. The flat table has no test: the run that shows it takes 16 GB.
