# Bug 852: a settled file failed like a refusal

**How it showed.** `submit --receipts` could not save the last line's receipt. Every line had settled, and the exit status was 1, as for a refusal. A single instruction has status 3 then.

**Fix.** So has a file.

**Test.** `TestOnlyARefusalOrBadInputFailsPlainly`.
