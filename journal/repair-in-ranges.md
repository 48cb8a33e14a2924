# Repair in ranges

**The problem.** A crowded archive repaired 3.8 small blocks a second in the test's network, with round trips of 80 to 160 ms. A chain of short blocks grows by 7 to 20. Bugs 1520, 733 and 1297 follow from that.

| Option | Why, or why not |
|---|---|
| More heights at once, with the same requests | A peer takes four requests at a time, and a height needs two or three. That gives two heights a round trip from one peer, and as many syncs as before. Not built. |
| A new kind of message | Release 0.3 bans the sender of a kind that it doesn't know. |
| **A range in the request for a header** | Release 0.3 ignores the field, and its answer is a valid one with no room for a range. Large blocks take the old path, which the rate of bytes bounds anyway. Chosen. |
| Newest first | Every block would be certain as it came. But peers prune the oldest first, and a lost block is worse than a late receipt. One block that nobody has would also still hide all below it. Not built. |

**How long a range is.** A stretch starts with single heights, four at once, as before. After a small block it asks for two, and then for twice what last came, up to 16. Only a range of over two holds the stretch's other repairs back, so large blocks and old peers lose nothing. A crowded machine asks for as few as four, since votes wait while proofs are checked.

**What a gap hides.** We first thought of letting the places in memory pass over gaps. They hold the newest two million outcomes, and repair would have filled them with the oldest. The archive's index could already pass over a gap and come back, so it takes those blocks instead.
