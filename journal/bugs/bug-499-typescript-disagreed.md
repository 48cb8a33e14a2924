# Bug 499: TypeScript gave the old cut-off, and an odd `APPROVE` stopped a feed

**Found by.** An independent model-run review of the tests and the design.

**How it showed.** After `set-cutoffs`, `calendar()` gave the founding cut-off. An `APPROVE` with a line break in its ref, which the ledger answers, made its member's feed fail for good.

**Cause.** `calendar()` dropped the changes that nodes list. The pattern for an approval's ref went by printable characters, and the ledger goes by bytes.

**Fix.** The calendar keeps the changes, and the pattern is applied to the bytes.

**Cost.** None.

**Test.** "cut-offs change from the date that the operators have set" and "an APPROVE's ref is judged by its bytes", in `sdk/typescript/test`.
