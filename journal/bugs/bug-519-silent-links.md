# Bug 519: silent links are not dialled again

**Found by** an independent model-run check of the promises.

**How it shows.** A link that goes silent without breaking is not dialled again soon. The chain stalled for 17 s behind a firewall that forgot its connections, and for over 130 s behind a proxy.

**Cause.** Only the kernel ever gave a connection up: after 15 s if its packets were dropped, and never if a proxy acknowledged them.

**Fix.** Whoever is sent something answers within 1.5 s, with an empty frame if need be. After 2.5 s of silence the sender calls again, and replaces the connection only if the peer answers the call while the old one stays silent. A build that sends no such frames says so by its certificate, and is judged by its kernel's acknowledgements. That covers a firewall, but not a proxy.

An independent model-run test then found the same on the link from a validator to a remote ledger node or a standby, which now has the same rule and mark. We first took any build that names its versions to know nods, and that broke links with one that didn't: `TestASilentLinkToALedgerNodeIsMadeAfresh`.

**Not chosen.** A plain timeout drops the links of paused and starved peers, with all that is on its way. A ping waits behind the data on a slow line. Heartbeats on idle links would outnumber the votes.

**Cost.** Up to one small packet in 1.5 s on a link that is used one way. A paused node finds a spare call from each peer for each 10 s of its pause.

**Test.** `TestASilentConnectionIsReplaced`, and the three after it. The proxy's case was adapted: it makes its homes twice, and so must now delete each key's mark of use.
