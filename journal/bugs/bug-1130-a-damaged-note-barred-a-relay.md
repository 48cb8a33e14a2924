# Bug 1130: a damaged note of its first build barred a relay

`data/first-build` was plain text. With a flipped bit it named another build, so a relay that had never changed its program vouched for nothing, until the operators listed builds. A flipped digit in `ledger/trial` could likewise have lengthened a trial.

Those files now have a checksum, and a damaged one counts as missing. `TestCorruptChainDataIsFetchedAgain` failed without that. The bug was in no release.
