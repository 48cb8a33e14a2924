# Bug 593: a validator took another chain's signing record for its own

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it showed.** Given the genesis of another chain with the same keys, a validator trusted its old signing record, wrote to it, and said that it voted. That record lacks any votes on the new chain, and would in time forget those on the old one.

**Cause.** Nothing tied a validator's data directory to a chain.

**Fix.** A validator refuses to start if its data directory has a signing record and a sound `genesis-cache` of another chain. `init` and `migrate` write that file. We chose it over a new mark because every directory that has ever run has it already. With that file lost or damaged too, the mistake goes unnoticed.

**What failed.** At first any start bound any directory, and `migrate` didn't. An independent model-run test showed that one start with a wrong file then made an emptied or migrated home refuse the right one. And the copy was unreadable for a lone validator, and for a genesis of version 2, so those had no guard.

**Cost.** None.

**Test.** `TestAValidatorRefusesItsDataWithAnotherChainsGenesis`. `TestTheCopyServesOnlyTheGenesisThatItWasMadeFrom` now expects a refusal where it expected a fresh copy.

The copy of a genesis with one validator could never be read back, so the first fix missed such a network. The decoder of keys took its table for an amendment's key.
