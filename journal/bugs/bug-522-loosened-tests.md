# Bug 522: tests were loosened

**Found by** an independent model-run review of the tests and documents.

**How it shows.** 19 tests and checks were loosened with no replacement as strict. Five fail with their old limits.

No fix has been tried, and no test shows it.
