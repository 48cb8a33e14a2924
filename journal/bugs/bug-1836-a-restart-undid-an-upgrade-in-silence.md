# Bug 1836: a restart from a backup undid an upgrade, and its signers were not told

**How it showed.** An independent model-run test of the operators' tools restarted from before `upgrade --version 5`. The chain ran in version 4 again, and no command had said so.

**The cause.** The version and the parameters are the base's, as the ledger's are. An upgrade alone was not carried, so the restart's file knew nothing of it.

**The fix.** A draft carries the later handovers if they changed the version or the parameters. `draft`, `sign` and `install` then say that the upgrade is undone, and the manual has it made again. Release 0.3 can't read such a restart.

`TestTheSignersAreToldOfAnUpgradeThatIsUndone`.
