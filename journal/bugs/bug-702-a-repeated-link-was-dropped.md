# Bug 702: of two `--after`, the first was dropped in silence

**Found by** an independent model-run test of the desks' commands.

**How it showed.** `transfer --after A --after B` settled while A was on hold.

**Cause.** A flag that is given twice keeps its last value.

**Fix.** The flags that name another instruction, and so might be taken for lists, refuse a second value: `--with`, `--after` and `--target`. Others still take the last, since scripts override their defaults that way.

**Cost.** None.

**Test.** `TestASecondLinkOrTargetIsNotTakenForTheOnlyOne`.
