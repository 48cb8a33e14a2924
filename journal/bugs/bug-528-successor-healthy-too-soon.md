# Bug 528: an archive's successor was `healthy` before it had fetched the history

**How it showed.** An independent model-run test of the operator's tools found it. After a change of stakes, the relay that took over said `healthy` until its turn to restart came. That is the sign for stopping the old archive.

**The cause.** A node counted as an archive only from that restart.

**The fix.** Both the validator and its ledger node are `repairing` from the handover on.

**The cost.** Such a relay answers 503 at `/health` a few blocks sooner.

`TestARelayThatItsStakeHasMadeAnArchiveIsNotHealthyBeforeItsRestart`.
