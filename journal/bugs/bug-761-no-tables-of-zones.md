# Bug 761: without the machine's tables, every zone was refused

**Found by** a model-run test in a mount namespace that hid them, as a small image or Windows lacks them.

**Fix.** The programs carry Go's own tables, which it uses if the machine has none. They take 450 KB.

**Test.** `TestTheProgramCarriesItsOwnTablesOfZones`.
