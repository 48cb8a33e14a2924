# Bug 564: after `--refs-since`, an open trade's ref was in no history

**How it showed.** An independent model-run test of the fixes found that `status` called such a trade unknown, and that sending it again timed out. By the code, it could also have settled twice once the ledger had forgotten the ref, though no run showed that.

**The cause.** The fix of bug 422 put the ref only in the ledger's memory.

**The fix.** The migration gives each such instruction an outcome that repeats its step and uses its ref. A statement that ends earlier is refused, since it would lack those that were open.

**The cost.** A gateway reports that step once more. The outcome has no signatures to show.

`TestEveryOpenInstructionUsesItsRefInTheHistoryThoughItsBlockIsGivenUp`.
