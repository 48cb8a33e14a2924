# Bug 1430: an ACSC with the link's own id was never acted on

**Found by** an independent model-run test of the public interfaces.

**How it showed.** A link gave its messages ids of 32 hexadecimal digits. Every answer then "named two payments", and paid bonds stayed locked.

**Cause.** Any such id counted as one of the agent's.

**Fix.** A name counts only if the agent has sent it. A UETR must still be the payment's own.

**Test.** `TestOnlyAClearAndFinalAnswerDecides`.
