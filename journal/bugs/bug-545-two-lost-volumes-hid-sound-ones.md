# Bug 545: an archive stayed `repairing` after two neighbouring volumes had come back

**How it showed.** An independent model-run test of the operator's tools found it. It went on asking for blocks that were in sound volumes.

**The cause.** It could not tell where the first lost volume ended, marked too many heights as lost, and forgot only the volume's own.

**The fix.** It forgets them all once nothing is damaged.

**The cost.** None.

`TestAnArchiveIsWholeOnceTwoNeighbouringVolumesAreBack`.
