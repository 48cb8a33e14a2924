# Bug 695: TypeScript dropped unknown fields one level down

**Found by** an independent model-run test of the fix of bug 676.

**How it showed.** A `RELEASE` whose target had `member` for `sender` released the caller's own trade of that ref. A schedule inside `cash` was dropped, and a misspelt cursor read from the start.

**Cause.** Only the names of the terms themselves, and of a few of their parts, were checked.

**Fix.** Accounts, securities, cash, targets, rights, limits, policies and cursors may have no unknown field. A target that is an object needs `sender` or `closingLeg`, as its type says.

**Cost.** A program that passes a larger object of its own, as for an account, must pick out the fields.

**Test.** That of bug 676 now adds an unknown field at every depth of its eleven instructions.
