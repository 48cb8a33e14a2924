# Bug 1588: `void` needs the member's whole history

**Open.** It is the cost of the fix of [bug 1460](bug-1460-void-passed-a-settled-joint-trade.md), and release 0.3 doesn't have it.

**Found by** a model-run review of that fix's changed test.

**How it shows.** Once relays have pruned a member's oldest outcomes and no archive answers, `void` has status 3, though its own receipt is final. So it has for a member whose history takes longer to read than `--timeout`.

**Cause.** A key that signs together with its sender uses no ref. So only the whole history shows that no such trade has settled under the ref.

**Why the fix stays.** Without it, `void` says `cancelled` of a trade that has settled, and the desk instructs it again. That is worse than a "can't tell" which `--own-refs` lifts. The cure for both is the third way in that bug's entry: the sender's ref among each signer's keys in the history.

**Test.** `TestVoidNeedsNoArchive` is expected to fail.
