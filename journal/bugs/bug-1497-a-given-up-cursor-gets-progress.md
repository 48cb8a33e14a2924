# Bug 1497: `serve` told a caller with a given-up cursor that it had everything

**Found by** an independent model-run test of the connectors.

**How it showed.** `/v1/events` answered with status 200 and a `progress` line, and only then with an error. The example back office asked again for ever.

**Cause.** `Export.Events` reported each page before it had found the cursor, and the first line fixes the status.

**Fix.** It reports nothing until it has found the cursor, so the answer has status 410.

**Cost.** None.

**Tests.** `TestNoProgressIsReportedFromACursorThatWasGivenUp`.
