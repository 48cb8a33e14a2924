# Bug 178: the guide's restore put back old settings, and an archive's history was thrown away

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** A relay was backed up, made the archive, and later restored from that backup. It came up as a relay that prunes, and was `healthy`, so its old `ledger/` was removed as the guide says. No copy of a confirmed transfer's block was left.

**Cause.** The guide's backup held `config.toml`, and unpacking wrote over the current one.

**Fix.** The backup holds no settings, and the guide gives a command that unpacks only `data/` and `ledger/`, also from an older backup. A node's status still doesn't say whether it is an archive, so an operator who has to put back a lost `config.toml` is told to look.

**Test.** `TestTheGuidesRestoreBringsBackTheDataButNoOldSettingsOrSigningRecord` runs the guide's own commands.
