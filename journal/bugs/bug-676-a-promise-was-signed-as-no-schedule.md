# Bug 676: TypeScript signed a promise as no schedule, and an empty `--node` meant every relay

**Found by** an independent model-run test of the fixes of bugs 601 and 636.

**How it showed.** With a forgotten `await`, a delivery that was to be on hold settled at once. `--node "$NODE"` with the variable unset used all relays.

**Cause.** A schedule's names were checked, but not what kind of object had them. A promise also passed for `true`, as in a user's `unlimited`, and for the start of a feed. Flags that take lists were exempt from the rule against empty values, but for `--own-node`.

**Fix.** A schedule, a cursor, and options of `transfer` or `feed` without a signal must be ordinary objects, a flag true or false, and a ref or a name text. A draft and those options may have no unknown field. No list flag takes an empty value.

**Cost.** A JavaScript program that gives `wait: 1` is refused.

**Test.** "a promise, a function or a Map is refused in place of any part of a draft, and so is an unknown field", which tries each at every depth of eleven instructions, "a promise is not taken for the start of a feed, or for no options", "a field in the wrong place is not dropped in silence", and `TestAnEmptyOwnNodeIsNotTakenForTheRelays`.
