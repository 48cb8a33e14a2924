# Bug 1506: an urgent fix that is drafted offline bars the build that every relay has

**Found by** an independent model-run test of upgrades.

**How it shows.** On a network that has listed no builds, `build approve --urgent --after` makes a first list with only the fix. Relays that have yet to install it are barred, and transfers stopped with 75% of stake connected.

**Cause.** Only the online command adds the relays' first builds, and `Epoch.Clears` ends what they count for at the first list.

**Fix.** One function makes the terms, online and offline, and relays are asked for a first list even in a stall. It refuses a first list if no relay has said what it runs, unless `--keep` names the builds to keep. A first list's draft says that it bars the rest.

A rule that let first builds count until a list names canaries was not built. It would not have helped in protocol version 4, and `build withdraw` could not have barred a first build.

**Cost.** The draft of a first list needs one more flag if no relay answers.

**Test.** `TestAnUrgentFixThatIsDraftedOfflineBarsNoFirstBuild`.
