# Bug 1506: an urgent fix that is drafted offline bars the build that every relay has

**Open.**

**Found by** an independent model-run test of upgrades.

**How it shows.** On a network that has listed no builds, `build approve --urgent --after` makes a first list with only the fix. Relays that have yet to install it are barred, and transfers stopped with 75% of stake connected.

**Cause.** Only the online command adds the relays' first builds, and `Epoch.Clears` ends what they count for at the first list.

**No fix was tried,** for lack of time. First builds should count until a list says that it ends them, which needs a new rule.

**Test.** `TestAnUrgentFixThatIsDraftedOfflineBarsNoFirstBuild` is expected to fail.
