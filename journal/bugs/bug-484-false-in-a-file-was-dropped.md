# Bug 484: a CSV file's `false` was dropped

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** A `MODIFY` with `partial` false settled, and parts went on settling. A dated trade with `wait` false waited.

**Cause.** The reader took false for empty, so that a spreadsheet could say FALSE on lines of any kind. But an empty `wait` follows the dates, and an empty `partial` modifies nothing.

**Fix.** False is kept in those two places.

**Cost.** A file with such lines now has other terms, so sending an old one again gives `ref already used` for them.

**Test.** `TestFalseIsObeyed`.
