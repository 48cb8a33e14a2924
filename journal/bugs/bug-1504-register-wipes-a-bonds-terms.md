# Bug 1504: the step for a bond's unit wiped its minimum, multiple and maturity

**Found by** an independent model-run test of upgrades.

**How it showed.** After an `assign`, `register --face-decimals 2` gave every other term its default, and fixed them again.

**Cause.** The check of [bug 850](bug-850-mending-terms-dropped-the-unit.md) guarded only the unit, and `--sign-only` skipped it.

**Fix.** `register` refuses to leave out any term that the register has, however it signs. `--maturity never` takes a maturity away. To fill terms in would give a repeat other terms than its first run.

**Cost.** With no network, a bond's registration needs all four flags.

**Test.** `TestMendingOneOfABondsTermsWipesNoOther`.
