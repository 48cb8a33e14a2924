# Bug 456: a pledge goes to the wrong member

An independent model-run test of the desks' commands found it. A `SctiesSubBalId` of `0004`, issued by `BANK`, pledged bonds to member 4.

**Cause.** `TDWR` was put in place of any issuer, as it was for a withdrawal's parties.

**Fix.** In both, a number names a member only if it has no issuer or scheme, or this depository's.

**Cost.** Such messages now get `ICAG`.

**Test.** `TestANumberInAnotherIssuersSchemeNamesNoTaker`.
