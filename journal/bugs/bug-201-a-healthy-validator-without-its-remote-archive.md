# Bug 201: a validator was healthy while its archive on another machine was down

**Found by.** A review of the fix for [bug 160](bug-160-a-validator-healthy-without-its-archive.md).

**How it showed.** Only the ledger node's own `config.toml` said `archive = true`. Port 7402 gave 200 while that node was down, whatever it lacked.

**Cause.** The validator went by its own configuration.

**Fix.** A relay whose ledger node is on another machine is `repairing` while that node is not following the chain. A leaf still goes by its own configuration, as it does in deciding whether to link to its ledger node at all.

**Cost.** Such a relay gives 503 while its ledger node is down, even if that is no archive.

**Test.** `TestAValidatorIsNotHealthyWithoutALedgerNodeOnAnotherMachine`
