# Bug 297: over 120 issuers who can't pay keep the clock behind

**Known issue.** A payout that awaits cash is tried in every block, and an issuer may have 4,096. That is 8 ms of a pair's budget, so by the counts 120 to 130 such issuers take all of it. Immediate transfers don't wait, and no ending changes.

**Not mended.** The operators appoint the issuers. Payouts would have to queue at their positions, as trades do.

**Test.** `TestTheClockKeepsUpThoughNoIssuerCanPay`.
