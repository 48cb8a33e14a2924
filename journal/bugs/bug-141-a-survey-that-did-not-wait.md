# Bug 141: an observer's survey took a failed call for an answer

**Found by.** A tester of the fix for bug 8.

**How it showed.** One relay of four had a retired table's keys, and showed a chain of its own. The honest relays were away for 1 to 4 s as a new observer started.
It followed the forged chain, said `healthy`, and gave a position of 999,999,666 that was truly 1,000,000,000.
With the honest relays up it halted, but its reason could be "two final blocks conflict", for which the guide has another remedy.

**Cause.** The survey called each relay once, and dropped the error. So it ended at once if connections were refused, and after 1.5 s if a handshake was slow, though it should wait 5 s.
And it judged two rival handovers by whichever succession came first. By the forger's, the retired keys were still in use.

**Fix.** It calls again every 200 ms, until the relay answers or the survey ends. A handshake may take the whole 5 s. A relay whose handover is refused is not asked again.
The reason names rival handovers, also when they make a proof, which is still shown to the relays. After a restart the reason is the proof's alone, and the guide allows for that.
[The limit](../limit-retired-keys.md) stays for honest relays that are away for longer.

**Cost.** A relay that is down now holds up each survey for 5 s, as a silent one did, and gets up to 25 calls in that time. That also delays an observer's halt for a proof that a relay has sent.

**Test.** `TestASurveyAsksAgainARelayWhoseCallHasFailed`, `TestRivalHandoversAreNamedThoughTheyMakeAProofOfAFork`.
