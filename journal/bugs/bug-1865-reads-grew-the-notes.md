# Bug 1865: each read of events noted the same refusals again

**Found by** an independent model-run test of the fix of bug 1837, which caused it. No release had it.

**How it showed.** Twenty reads of `/v1/events` took the notes from 0.3 to 6.2 MB.

**Fix.** A program remembers the last 262,144 or so notes that it has saved. Another run of a command still adds its line.

**Test.** `TestARefusalThatIsReadAgainIsNotedOnce`.
