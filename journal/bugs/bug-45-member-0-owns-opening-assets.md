# Bug 45: member 0 could issue any opening bond that had no issuer

**Found by.** The review of the ledger's rules.

**How it showed.** The genesis file named no issuer. Once member 0 was appointed one, it could issue every opening bond without an `ASSIGN`. Currencies were the same.

**Cause.** The owner was left as 0, which is a member's number.

**Fix.** Such an asset's owner is a number that no member can have.

**Test.** `TestOpeningAssetsBelongToNobodyIfTheGenesisNamesNoOwner`
