# Bug 915: after a restart, a program's cursor skipped outcomes

**How it showed.** A model-run review resumed `Outcomes` from a cursor of the lost chain, once the restart was confirmed. It passed over a transfer of the kept chain, without an error. This is bug 442, in the libraries.

**The cause.** A cursor was a height or a number, and the kept chain uses both again.

**The fix.** A cursor counts the restarts that it has seen, and an older one is refused. Go refuses it only above the common height. TypeScript's has no height, so any older one is refused. Go's `Feed` and the API were left as they were, which was [bug 931](bug-931-a-feeds-cursor-names-no-chain.md).

`TestACursorOfTheLostChainIsRefused`, and `restarts.test.ts` on a real network.
