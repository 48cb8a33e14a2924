# Bug 1553: a restart from a backup barred the build that every relay ran, and approved a withdrawn one again

**How it showed.** An independent model-run test of the operators' tools approved a build after a backup, and withdrew the old one. The restarted chain stayed stalled, and each status asked for the withdrawn build.

**The cause.** It is that of [bug 1494](bug-1494-a-restart-cannot-use-new-keys.md): all of the epoch went back to the base's.

**The fix.** A restart also carries the later handovers if they changed the builds or the approved relays, or retired a validator. The new table has those of the last.

**The cost.** Release 0.3 can't read such a restart.

`TestARestartFromABackupKeepsTheBuildsThatWereLastApproved`.
