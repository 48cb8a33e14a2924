# Bug 414: covered trades rested past their cut-off

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** 304 trades failed for lack of what their seller held.

**Cause.** Only the last moment shortened a rest.

**Fix.** The cut-off does too.

**Cost.** Protocol version 3.

**Test.** The ledger's script `bug-414`.
