# Bug 1487: a restored bucket lacked desks' signatures

**Found by** an independent model-run test of recovery.

**How it showed.** An archive missed two seconds of transfers, and uploaded them without signatures. It was healthy a moment later, but a restore 25 s on lacked them, and no archive became healthy again.

**Cause.** The uploader went back to such blocks only once a minute, and the metric counted them.

**Fix.** It goes over all heights every 3 s, and sends a run again once the disk has its signatures. Until then the metric stays below it. A restore that meets both copies keeps the signed one, in either order.

**Cost.** A pass over the list of runs every 3 s, with no request. If every copy of a signature is lost before the bucket has it, archives still stay `repairing`.

**Tests.** `TestARestoreReachesTheReportedHeightWithItsSignatures`.
