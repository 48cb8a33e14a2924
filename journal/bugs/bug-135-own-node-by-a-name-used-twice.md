# Bug 135: a validator that was added again under its name could not be a desk's own node

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** A validator was retired and added again, as the guide says to do for a lost key. `--own-node` with its name then failed with "all are leaves", though it was a healthy relay and archive.

**Cause.** The Go client took a name for the first row that had it, which was the retired one. While both had stake, it would have believed the old row completely, though its keys might be stolen.

**Fix.** A name stands for the row that has stake. While several have, none is the desk's own.

**Cost.** While two validators with stake share a name, a desk that names one as its own needs a third of stake, as other desks do.

**Test.** `TestADesksOwnNodeIsTheOneValidatorOfThatNameWithStake`
