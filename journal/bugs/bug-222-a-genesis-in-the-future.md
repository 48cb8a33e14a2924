# Bug 222: a genesis that was dated in the future put the chain's time ahead

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** The founders gave `genesis --start` a time two hours ahead, and the validators started at once, as the guide says. Every block was dated at that time. A trade that was due in an hour settled at once, and a plain transfer expired 2 s after it was signed.

**Cause.** No block is dated before its parent, and nothing made a validator wait for the time of block 0.

**Fix.** `init` refuses a genesis whose time has not come. No founder can vote at once without the record that `init` makes. That also covers a genesis that was written on a machine with a fast clock.

**Cost.** With a later `--start`, validators can't be set up in advance. We didn't make the node wait instead, since it could not tell that case from a slow clock on an old chain, which a poll corrects.

**Rerun.** The same founding now stops at `init`, which names the time.

**Test.** `TestNoValidatorIsSetUpBeforeTheTimeOfTheGenesis`
