# Bug 663: an archive was healthy with files that had been emptied

**How it showed.** An independent model-run test of fixes found it. With every file of `repaired/` emptied in place, an archive was `healthy` 0.4 s after its start, while exports failed.

**The cause.** A start looked only at the files' names. All else waited for the scrub, which takes hours.

**The fix.** A survey looks at the end of each segment, bundle, file of histories, day's books and inherited file. An archive is not whole until the first is over, and it goes on while the archive runs. It needs no list of sizes, since a segment's successor, a bundle's index and a trailer each say where a file must end.

The same probe then removed `repaired/` together with its list. Looking for the heights that the log skips missed the repaired signatures. So an archive now always keeps the list, and reads everything if that is lost: `TestAnArchiveMissesItsRepairedBlocksThoughTheirListHasGoneToo`.

**The cost.** An archive is `repairing` after each start until it has opened all its files, and then opens 256 every five seconds. A bit that rots in place still waits for a read or the scrub.

`TestAHealthyArchiveIsEnoughAloneWhateverFileWasHarmed`, `TestARunningArchiveNoticesFilesThatAreEmptiedWithoutItsScrub`.

**A test that changed.** The survey shifts the simulator's timing, and `TestARelayThatIsFullSendsLeavesElsewhereUntilTheyHaveNobodyElse` then counted 33 leaves for 32 places. It counted at one instant, with the leaves that were still asking. Without the survey too, that count went up to 36 within a second. It now holds the lowest count of two seconds to the same bounds. That is weaker, and the relay did serve 33: [bug 689](bug-689-a-leaf-insists-at-the-start.md) keeps the old check.
