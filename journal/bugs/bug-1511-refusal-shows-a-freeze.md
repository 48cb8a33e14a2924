# Bug 1511: any member can tell which of another's accounts are frozen

**Open.** From protocol version 5, a sender that is short learns nothing of a freeze. The rest is left.

**Found by** an independent model-run test of access, and a model-run review of the known issues.

**How it shows.** A member that holds nothing sends a bond to each account. It gets `the account is frozen` for one, and `short of securities` for the rest. By reading, refusals also show which accounts are open, and an issuer can measure them.

**Cause.** `Update.Settle` checks the receiver first, even if that has not signed.

**Fix.** The rule `ReceiversFreezeComesLast`. A `FOP` or a `PAY` to another member is told of that member's freeze only if it would otherwise have moved something. So each look at an account that is not frozen now costs a gift, of which its owner has the receipt.

**What is left.** A covered transfer still learns of the freeze, any transfer learns whether an account is open, and an issuer can measure a holding. We first built one refusal, `not accepted by the account`, for a frozen receiver too. It hid nothing, since a payment of one cent has no other cause for it, and it took the reason from an honest sender. The same refusal for an account that is not open would do so to everyone who mistypes one.

**Test.** `TestARefusalTellsAStrangerNothingOfAFreeze`. `TestARefusalTellsAStrangerNothingOfWhichAccountsAreOpen` is expected to fail.
