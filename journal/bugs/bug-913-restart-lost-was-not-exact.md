# Bug 913: `restart lost` listed too little, or too much

**How it showed.** Given a link to a folder with 2,940 undone receipts, it printed "0 lost". After two restarts it listed 6,080 rows of an export, of which 2,930 were lost. It refused a CSV export of release 0.2, took another member's export as wholly lost, and passed over a receipt of the last common block whose results were given up.

**The cause.** A failed read counted as an empty file. A transfer that was undone and sent again has two rows, and the history bore out only one. Every column of today was required. The results of a block of transfers are in its child.

**The fix.** It follows links, and fails if it can't read. An outcome bears out one record from each stretch between restarts, up to its own. It needs only the columns that it compares, checks the member, and compares from the last common closing block.

`TestWhatWasSentAgainIsNotLostThoughItIsExportedTwice` and the others in its file, and `TestAfterARealForkEachDeskStopsListsWhatItLostAndSettlesItOnce`.
