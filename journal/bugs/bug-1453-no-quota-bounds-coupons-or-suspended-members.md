# Bug 1453: no quota bounds the positions that coupons create, nor what a suspended member adds to archives

**Open.** A model-run review of the known issues found both by reading, and the tests confirm them.

**Coupons.** A holder is paid whatever its quota, which then grows by one. So an issuer that has many currencies can give every holder a position in each. A payout is decided without looking at any holder, and can't fail afterwards. To charge the issuer, the ledger would have to refuse its later coupons by a count of the positions that its earlier ones have started, and know when those are emptied. That count is new stored state, and would refuse an honest issuer whose holders keep their cash. We have not built it.

**Suspended members.** Their instructions are admitted and refused, and archives keep each refusal. Relays could turn away all kinds but those that such a member may still send. A desk would then have no receipt of the refusal, and the same bytes could settle after a reinstatement, so clients need a rule for that first. Nor would it be a bound, since such a member may still send cancellations, and each that finds no trade is archived too. A bound needs an allowance for each suspension, large enough to cancel all its open trades. We have built neither.

**Tests.** `TestCouponsCannotTakeAMemberPastItsQuotaOfPositions` and `TestASuspendedMembersTransferIsTurnedAwayAtTheDoor` are expected to fail.
