# Bug 1560: a quiet member's `export --since` needs an archive

**Open.** No fix has been tried yet.

**Found by** an independent model-run test of the clients.

**How it showed.** A member had nothing for longer than relays keep blocks. `export --since` its last cursor then failed, though no new row was pruned.

**Cause.** `Export.Events` reads from the cursor's own outcome, to check its hash.

**A likely fix.** Check the cursor's mark against the root before the next page.

**Test.** `TestAQuietMembersExportNeedsNoArchive` is expected to fail.
