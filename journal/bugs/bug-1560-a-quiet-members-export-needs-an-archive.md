# Bug 1560: a quiet member's `export --since` needed an archive

**Found by** an independent model-run test of the clients.

**How it showed.** A member had nothing for longer than relays keep blocks. `export --since` its last cursor then failed, though no new row was pruned.

**Cause.** `Export.Events` read from the cursor's own outcome, to check its hash and to find any further movements of it.

**Fix.** The cursor of an outcome's last movement ends in `_end`. From such a cursor, or one of `serve`, the export starts at the next outcome, and checks the hash against the root before the page.

**Cost.** Release 0.3 can't read such a cursor until `_end` is cut off. A cursor that it printed still needs its block, once: nothing else can show that no movement of that outcome is left.

**Test.** `TestAQuietMembersExportNeedsNoArchive`.
