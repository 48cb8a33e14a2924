# Bug 850: mending a bond's terms dropped its unit

**How it showed.** A bond was registered in hundredths. After an `assign`, its issuer mended the maturity with `register`, and didn't repeat `--face-decimals`. The register then had no decimals, so gateways would move a hundredth of each face amount: bug 739 again, by a default.

**Fix.** Without that flag, `register` asks the register first, and refuses if the bond has decimals. A repeat still gets its first receipt. `--sign-only` asks nobody, and so is not checked.

**Not chosen.** To fill the decimals in would give a repeat other terms than its first run. To have the ledger forbid the change would make a mistaken unit permanent.

**Test.** `TestMendingABondsTermsKeepsItsUnitUnlessThatIsGiven`.
