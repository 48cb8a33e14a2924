# Bug 762: a long account can't pledge

**How it showed.** A pledge account's name is its source's, `~pledge~` and the taker's number, and had to fit in 35 characters.

**The fix.** From protocol version 4 on, that name may be as long as it comes out: 63 characters at most. An earlier block passes over such an instruction, as an older build does. ISO 20022 has only 35 characters for an `Id`, so the name goes in `Nm`, and the `Id` ends in a digest. A `semt.021` can't ask for such an account alone.

**Not chosen.** A shortened name in the ledger. A coupon finds the source from the name, and so does a verifier.

**Test.** `TestAnyAccountCanPledge`, `TestALongAccountCannotPledgeBeforeVersion4`, `TestALongPledgeAccountFitsInAStatement`, and the script `pledges`.
