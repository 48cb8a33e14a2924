# Bug 617: one side ended a matched trade by changing it during a suspension

**Found by** an independent model-run test of the core.

**How it showed.** `modify` said that it was done, and the waiting trade ended as `member suspended`.

**Cause.** Any try that met an obstacle ended the trade, and either side can cause a try: by a change, a release, or just by covering it.

**Fix.** A trade for which two members have agreed to wait now waits for obstacles, as a debt does, until it lapses. To spare only the tries of requests would have left the third way.

**Cost.** Protocol version 3. Such trades with a suspended member stay open, as `failing`.

**Test.** The ledger's script `obstacles`.
