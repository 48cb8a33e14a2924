# Bug 670: in an outage, an observer left its only source

**How it showed.** An independent model-run test of the operator's tools found it. One small relay served observers, and 55 were silent. Transfers through the observer took up to 17 s.

**The cause.** An observer changes relays every minute or two, and drew among all of them by stake. Each silent one cost 1.5 s.

**The fix.** After the first silence it goes back to the relay that it has just left.

**The cost.** Beside silent relays, an unlucky choice lasts some minutes longer.

`TestAChangeOfRelaysCostsOneSilenceAtMost`.
