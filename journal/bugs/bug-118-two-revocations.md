# Bug 118: an agreed trade was cancelled when both sides revoked their keys at once

**Found by.** A tester of the core, on real processes.

**How it showed.** Both parties to a waiting DVP sent `REVOKE_KEY` in one block, and the trade ended as `cancelled`. Two blocks apart it was put on hold.

**Cause.** A trade was cancelled if all the sides that had agreed to it had revoked. That was meant for a trade of one member's.

**Fix.** It is cancelled only if one member has all those sides.

Run again on four real validators, the trade was put on hold in the block of the two revocations.

**Test.** `TestAnAgreedTradeIsOnlyHeldWhenBothSidesRevokeTheirKeysAtOnce`
