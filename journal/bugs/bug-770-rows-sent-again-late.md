# Bug 770: desks sent rows again minutes late

**Found by** a model-run load test, at 10,000 rows a second with 30% of stake away. It was seen once.

**How it shows.** Desks sent 19,000 rows again, up to two minutes after the first time. Hundreds waited 10 to 30 s, while new rows took 2 s.

**Cause.** The table had changed in between. A retired table's receipt counts only with its entry in the member's history, so each repeat read a page of that, of up to a megabyte, while the node began on the next. A node serves one such page at a time. In a profile of 30 clients at 2,000 rows a second, with about 100 repeats a second and one rotation of keys, those reads took 29 of the clients' 109 s of CPU. At 10,000 rows and 400 repeats a second, on four validators and eleven cores with 500 ms blocks, 44,257 rows were late, and most repeats after the rotation were never answered. With the fix none was late, and a repeat waited 1.0 s at worst. Each is one run, and the second also had a quicker ledger.

**The fix.** A client remembers the last 4,096 heights' blocks that it verified when they were new. Their receipts stay true after their table has retired, so a repeat of one reads no history. Any other asks for a page that ends after its block, with the new `last_height`.

The TypeScript client remembers the blocks of its own last receipts in the same way. It doesn't use `last_height`.

**Test.** `TestARepeatAfterAChangeOfTheTableReadsAtMostItsOwnBlocks`.
