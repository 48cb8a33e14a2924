# Bug 663: an archive was healthy with files that had been emptied

**How it showed.** An independent model-run test of fixes found it. With every file of `repaired/` emptied in place, an archive was `healthy` 0.4 s after its start, while exports failed.

**The cause.** A start looked only at the files' names. All else waited for the scrub, which takes hours.

**The fix.** A survey looks at the end of each segment, bundle, file of histories, day's books and inherited file. An archive is not whole until the first is over, and it goes on while the archive runs. It needs no list of sizes, since a segment's successor, a bundle's index and a trailer each say where a file must end.

**The cost.** An archive is `repairing` after each start until it has opened all its files, and then opens 256 every five seconds. A bit that rots in place still waits for a read or the scrub.

`TestAHealthyArchiveIsEnoughAloneWhateverFileWasHarmed`, `TestARunningArchiveNoticesFilesThatAreEmptiedWithoutItsScrub`.
