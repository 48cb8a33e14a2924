# Bug 1543: steady arrivals keep a hold in the inbox

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** With a backlog of 40,000 and 300 more instructions a second, a hold whose name sorted after theirs was unclaimed after 12 s, and its trade settled.

**Cause and fix.** Those of [bug 1542](bug-1542-steady-arrivals-let-a-release-lift-a-later-hold.md). The hold is now claimed in 0.3 s.

**Test.** `TestSteadyArrivalsNeitherKeepAMessageInTheInboxNorLetALaterOnePassIt`.
