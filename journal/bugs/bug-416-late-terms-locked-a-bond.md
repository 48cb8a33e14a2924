# Bug 416: an issuer alone could lock up a bond

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** It registered an issued bond with a minimum that no holder had.

**Cause.** Only a `REGISTER` fixed the terms.

**Fix.** Once a bond is issued, a minimum over 1 needs the operators' `ASSIGN` first.

**Cost.** Protocol version 3. That goes for the bonds of the opening positions too.

**Test.** The ledger's script `bug-416`.
