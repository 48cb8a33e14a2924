# An expired instruction leaves its ref unused

*Superseded by [refs-once](refs-once.md): `expired` is now an ending, and uses the ref.*

**The problem.** Copies of an instruction with the same ref and terms count as one, whatever their expiry, so that a desk can sign again
without fear of paying twice. But the first copy to reach a block decided the outcome, even if it had expired. So a node, a cosigner or anyone
else who had kept an old copy could submit it just ahead of the fresh one, which then got the answer `expired`.

| Option | Why not, or why |
|---|---|
| Give an expired copy no leaf | A desk whose instruction was lost would never get a definite answer. |
| Keep the ref reserved for the expired copy's terms | An old copy could still block amended terms under that ref. |
| **Give it a leaf of its own, under its ref, terms and expiry, and leave the ref unused** | Chosen. At most one copy is ever carried out, since the first that is in time uses the ref. |

Three things follow, and each would otherwise let a desk believe that nothing moved, use a new ref, and pay twice.

- An `expired` receipt answers only a copy with the same expiry. Both clients treat any other as a forgery.
- Asking by ref never returns one, because the question doesn't say which copy is meant.
- An unmatched instruction that runs out *has* used its ref, and that answers every copy. A verifier must be able to tell the two
  cases apart from the leaf alone, so this one is a new outcome, `lapsed`.

Once a copy has been carried out, a node answers every copy with that receipt, even one that it once called `expired`. Both
receipts are true, but this is the one that keeps a desk from sending the money again.
