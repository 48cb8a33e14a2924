# Bug 487: `--receipt` replaced a key file

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `--key a.key --receipt a.key` left a receipt in place of the key, with status 0.

**Cause.** Every output replaced whatever had its name.

**Fix.** A receipt, proof or draft replaces only an empty file, or one of its own kind. `--receipt` is checked before anything is sent.

**Cost.** A script that reuses one name for several kinds must remove the file first.

**Test.** `TestNoOutputReplacesAFileOfAnotherKind`.
