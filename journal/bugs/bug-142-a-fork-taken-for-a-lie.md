# Bug 142: an observer whose chain had handed over took a fork for a lie

**Found by.** A tester of the fix for bug 8.

**How it showed.** Two chains were final, and on one a stake changed. Only an observer was left of that one, and it reached the other's relays.
Nobody halted. The observer rested every relay as a liar, and went on giving its own chain's positions.

**Cause.** It looked for a conflict only in a block that it had verified, by its own tables and terms. The other chain's blocks failed that. And it asked only for handovers after its own, so it never saw a rival of one that it had.

**Fix.** When it refuses a block, it compares that block's seal with the handover that retired its table, then the relay's handovers with its own, and then the seal with its own newest.
A first attempt halted only the observer, since the other chain did not know the table in its proof. So a proof may now hold the change of its lower seal.
A proof that is found is treated as if the relay had sent it: it is verified, before a survey and after. Its seals must be credible, as in any proof.

**Cost.** For each block that is refused, an observer checks up to three proofs, and spends up to 5 s on that relay's handovers. Format: the proof of a fork may hold one change.

**Test.** `TestAnObserverWhoseChainHasHandedOverProvesAForkWithAnother`.
