# Reading a large book from far away

**The problem** was [bug 745](bugs/bug-745-a-large-book-far-away.md). A listing has no proof, so credible nodes must give the same one, and a real table needs about sixteen of them.

| Part | Chosen | Rejected, and why |
|---|---|---|
| Finding a ref | The node tries it under each member, in the index that it has | An index by the ref's text would cost every trade memory, for a rare question |
| Agreement | All give the first page. For each later one they give a digest, and one sends it | One digest of the whole: nothing could be passed on before the end, and a liar could fill the disk first |
| Round trips | Pages of 16,384, with the digests going ahead | A stream would need its own flow control and JSON form, for a gain of a few seconds |
| How long a node keeps the height | 32 heights from the last page, and only that block's registry | Keeping its layer, as for positions, keeps every later block's undo log too |
| `trades` | Three passes over a temporary file | Printing as pages come: a listing that broke off would look whole, and its first line has the count |
| A gateway's entries | Packed until something asks for one by name | Whole entries would take about 380 MB for a million, by their sizes, before any garbage |
| A gateway's notices of allegements | 256 a turn, from a mark in its state | All in the first turn: the inbox waited for a million files |

**Measured** once each, on four cores of a shared Intel Xeon, with four validators and a proxy that adds a round trip of 160 ms. Memory is the process's peak.

| A million open trades | `void` | `trades` | A new gateway's first answer | That gateway, started again |
|---|---|---|---|---|
| Before, without the proxy | 28 s, 10.6 GB | 50 s, 8 GB | not run | not run |
| The member's own | 1 s, 33 MB | 20 s, 108 MB | 22 s, 350 MB | 7 s, 345 MB |
| Alleged by eight others | 1 s, 34 MB | 22 s, 101 MB | 25 s, 387 MB | 17 s, 344 MB |
| 100,000, with 30 equal validators and 600 ms | 4 s, 36 MB | 11 s, 105 MB | 12 s, 117 MB | 2 s, 80 MB |

Packing alone left the gateway at 532 MB, about half of it garbage. So with over 131,072 trades it collects at 40% growth.

**What is left.**

- A gateway's memory still grows with the book. Trades that come while it runs are not packed, nor are linked ones, or unmatched sides between the member's own accounts.
- `statement` took 6.9 GB with such a book, and can't use these means. Its open instructions come with the day's books, which are proven by one hash and kept whole for the proof's file. It would have to keep them as bytes, and decode them a row at a time.
