# Bug 295: an issuer's unpaid coupons were tried in each of its last calls

**How it showed.** One issuer had 4,096 due coupons that it could not pay, and trades that gave up in every millisecond. After three blocks a stranger's circle was 14 s late. Coupons that lapsed at scattered times made a closing block take 3.3 s.

**Cause.** Each moment tried every due payout, and each change to a payout had the times of all worked out afresh.

**Fix.** A last call skips the payouts that may go on waiting for cash, which are still tried in every block. Their times are kept in trees. That issuer now delays nobody, and ten delay a stranger by 8 s.
Sixty made a block of transfers take 0.9 s, since those tries could not be paused. Now they can.

**Test.** `TestAnIssuerWhoCannotPayDelaysAStrangerByAtMostFourSeconds`.
