# Bug 1810: a node with a gap said `not_found` for an authorisation

**Found by** an independent model-run test of release 0.4, as a lead: an archive that was catching up once said so of an open trade.

**Cause.** `GetAuthorisation` said "can't tell yet" only while the index was behind. But the index passes over a gap, and is then not behind. An archive that had yet to fetch a block's signatures said `not_found` too.

**Fix.** A node with a gap, or with a hole in its index, answers `unavailable`, and so does an archive that lacks the signatures. The answer doesn't depend on the ref unless the caller is a party, so it gives nothing away.

**Cost.** While it has a gap, a node says `not_found` of no ref, so a client asks another.

**Tests.** `TestANodeWithAGapDeniesNoAuthorisation`, `TestAnArchiveThatHasYetToFetchSignaturesDeniesNoAuthorisation`.
