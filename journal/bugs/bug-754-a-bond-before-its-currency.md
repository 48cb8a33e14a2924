# Bug 754: a bond that came before its currency got no terms

**How it showed.** By the manual, on a network without euros: `register` was refused as `unknown currency`, and `issue` then made the bond without terms.

**Fix.** From protocol version 4 the currency of a face amount need not be in the register. Nothing settles in it.

**Cost.** A mistyped currency is taken. It can be mended until the bond is issued.

**Test.** The ledger's script `register`.
