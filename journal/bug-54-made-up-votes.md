# Bug 54: small relays filled the voting loop with made-up votes

**How it showed.** 150 relays kept 14,400 tallies open. Each further vote then took 0.7 ms, and their quotas admit 3,000 a second.

**Cause.** Each relay could keep 96 tallies open, and each new statement is compared with all of them. Votes that never reach a quorum are never checked, so nobody was banned.

**Fix.** Once a relay has 1,024 tallies, a peer keeps its part only in its last 6 whose statements are not known to be real. That holds for tallies that accomplices share too.
A statement is real if its block or candidate is here, or this relay has signed it.

**Cost.** During such an attack, a collector that is behind may drop an honest relay's oldest votes for blocks that it has yet to see. They come again with the repeats.

**Test.** `TestACrowdOfRelaysOpensFewTallies`
