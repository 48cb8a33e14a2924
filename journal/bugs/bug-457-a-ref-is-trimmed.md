# Bug 457: a ref is trimmed

An independent model-run test of the outside standards found it. A release of `S-1 `, with a space, settled `S-1`.

**Cause.** Every element's text was trimmed, though `Max35Text` and refs keep their spaces.

**Fix.** References and ids are read as they are, unless they stand on a line of their own.

**Cost.** What was sent padded before the upgrade keeps its trimmed ref. Sent padded again, it is a new trade.

**Test.** `TestASpaceIsPartOfATxId`.
