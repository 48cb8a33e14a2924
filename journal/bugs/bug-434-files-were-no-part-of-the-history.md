# Bug 434: old books, and the history from before a migration, were not handed on, restored, checked or counted

**How it showed.** An independent model-run test of the operator's tools found it. A retired archive's successor never got them, nor did a new observer, nor an archive with a backup. A restored archive didn't read them. Relays counted an archive that lacked them.

**The cause.** Each of those mechanisms knew only of blocks.

**The fix.** One inventory of an archive's files bears on its health and on its claim to be a copy. It reads them all after a restore, and otherwise one a minute, and takes what is lacking from `ledger/backup`. Retired archives are asked for files as for blocks. An observer fetches them through its feed.

**The cost.** `Follow` has a new field. An archive stays `repairing` while nobody has some day's books. Relays take an archive's word that it has its files.

`TestAnArchiveFetchesItsFilesFromOneThatHasRetired`, `TestAnArchiveCountsAsACopyOnlyOnceABackupHasGivenItsFiles`, `TestARestoredArchiveReadsItsFilesBeforeItIsWhole`, `TestAnObserversArchiveFetchesTheFilesThatItLacks`.
