# Bug 636: an empty `--own-node` meant the relays

**Found by** an independent model-run test of the desks' commands.

**How it showed.** With `--own-node "$NODE"` and the variable unset, a desk that meant to talk only to its own node used every relay, and said nothing.

**Cause.** Flags that take lists were exempt from the rule against empty values.

**Fix.** This one is refused.

**Cost.** An empty value no longer sets aside a profile's own node.

**Test.** `TestAnEmptyOwnNodeIsNotTakenForTheRelays`.
