# Bug 12: `submit --receipts` overwrote and truncated receipts

**Found by.** The review of the desks' and operators' commands.

**How it showed.** A second file that was submitted with the same `--receipts monday` replaced the first one's `line-N.json`. With `monday.jsonl`, a run that opened the file cut off what another had just added. Both runs succeeded.

**Cause.** A receipt's file was named by its line alone. And the `.jsonl` file was cut back to what had been read of it, with no lock.

**Fix.** A folder never replaces a receipt: if `line-7.json` holds another, the new one goes into `line-7.2.json`. That also keeps the receipt of an earlier step. Both kinds are locked for each read and write.
Before each write, a run reads what others have added, so a line that a killed run left unfinished can't spoil the next.

**Test.** `TestASecondFileKeepsTheReceiptsOfTheFirst`, `TestOpeningAFileRemovesNoReceiptThatAnotherRunHasAdded` and `TestAnotherRunThatIsCutOffSpoilsNoReceipt`
