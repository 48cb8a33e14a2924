# Bug 1980: later refs lost their place during a repair

**Found by** a model-run replay of the cases of earlier releases. That of [bug 435](bug-435-old-gap-stopped-the-ref-index.md) showed again.

**How it showed.** A crowded archive was repairing large blocks. It had the block of a later transfer, but said for minutes that it couldn't tell yet who had signed it. Release 0.3 could.

**Cause.** The fix of [bug 733](bug-733-a-forgetful-relay-gives-no-receipt.md) takes the index back during a pass of repairs, which hides every entry above the gap. It bounded that work in blocks, and not in refs. A crowded machine pauses after each large block, so the later refs left memory before the index reached them again.

**Fix.** During a pass, the index goes back only while it has fewer than 8,192 entries from its hole on. Once it has that many, it passes over further repaired blocks unread. So a return costs about two steps, and a large repair has only one such return. After the pass it takes every block, as before.

**Not chosen.** To stop going back once later refs have left memory is too late: a return just before that outlasts them. To keep the hidden entries searchable needs a second index, since new entries replace them.

**Cost.** Beyond those entries, a repaired block gives no receipt by its ref until the pass ends, as in release 0.3. Bug 435's cost stays: after a pass, or a restart within one, later refs are out of the index until it has been made again. The archive then says that it can't tell yet.

**Test.** `TestARepairUnderWayCostsNoLaterRefItsPlace`.
