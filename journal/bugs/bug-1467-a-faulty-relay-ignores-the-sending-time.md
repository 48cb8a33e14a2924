# Bug 1467: a faulty relay can settle a plain caller's instruction after its expiry

**Open.**

**Found by** a model-run review of the known issues, by reading. It has since been reproduced with the real API and ledger on a test's chain, and not on separate processes, whose chain can't be made to lag without changing the machine's clock.

**How it showed.** The chain's time was a minute behind. An instruction that was signed a minute ago had expired 5 s ago. With the signature's time in place of the caller's `Tidewater-Sent-At`, as a faulty relay can put it, it settled.

**Cause.** That header is not signed. A plain caller adds nothing else as it sends.

**What was weighed,** and not built:

- *Have the ledger demand a dispatch for an old signature.* The ledger knows only the block's time, which is what is wrong. Beside that the signature is new. In the case above they are equal.
- *Have checkers refuse, by their own clocks, a block with an undispatched instruction that has expired.* A block takes a batch whole, so whenever the chain lags, one instruction that expired on its way would hold up its batch. And if slow clocks cause the lag, those checkers pass it.

**What was tried.** Every envelope was made to need a dispatch, and the case was played with three requests:

| The request | Result |
|---|---|
| Has no dispatch, as every call by curl today | Rejected, even if it was signed as it was sent |
| Got its dispatch when it was signed, and was kept | **Settled after its expiry,** as before |
| Gets its dispatch as it is sent | Doesn't settle |

So the rule ends every call by curl and every draft that is submitted without a key, and moves the bug to whoever makes the whole request early. Only the third caller is safe, and it is safe today: it signs with `--send-later`, and holds a key as it sends. It was taken out again. Nor would it help an instruction that is sent in time and that the relay keeps, which is [a proven limit](../limit-the-chains-time.md).

The honest nodes get the same bytes at the same times as if the caller had sent at once and the relay had been slow, and that instruction may settle. So no rule of the ledger can mend it for a caller that neither signs nor verifies a block as it sends. Both clients do one or the other. What is left is to stop offering such calls.

**Test.** `TestAKeptRequestDoesNotSettleAfterItsExpiryThoughItsRelayIsFaulty` is expected to fail.
