# Bug 741: `replace-key` left a thief's trades waiting

**How it showed.** A delivery that the old key had signed stayed open after a plain `replace-key`, and settled once it was matched.

**Cause.** A default stood in for a fact that only the member knows: whether the key was stolen. The other default would put all its trades on hold at each routine change.

**Fix.** The command needs `--cancel-waiting` or `--keep-waiting`.

**Test.** `TestReplaceKeyDemandsAChoiceAboutWhatWaits`.
