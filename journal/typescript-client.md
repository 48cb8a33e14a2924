# The TypeScript client in format 2

## The problem

The client could get an answer only for a ref that the relays remembered. It followed an open trade by sending it again every few seconds (bugs 190, 231 and 243).
And each instruction had its own signature, timer and proof: 3.4 ms a row.

## Refs

`transfer` takes the keys, and follows the Go client's rules. We kept `sign` and `submit` beside it, and let `stamp` mean the signatures' time, since every old program gives one.
`Rejected` became a kind of `Undecided`. A third of stake now decides only when to stop trying.

The used keys stay in memory, in a table of typed arrays, since a `Map` holds only 16 million. We built no cache on disk: a browser has none, and reading 100,000 keys cost a new process 0.7 s of processor time.
A member with many millions of unordered refs should keep its client running. All reading ends with the last order, since old programs never close a client, and must still exit.

## Open trades

| Option | Verdict |
|---|---|
| The `Settle` stream | It needs HTTP/2 in both directions, which `fetch` lacks. |
| Shorter waits in shared calls | It mends 231, and doubles the load of 190. We kept it for callers without a key: 2.5 s, or 1 ms for each trade if that is more. |
| The feed from two nodes, one of them in rotation | It doubles the pages, and a liar is still left only when an honest node's turn comes, as in bug 243. Not built. |
| **The feed from one node, and from more while it is late** | Chosen. A head earns only the time by which the chain has advanced, so a node can't fall behind little by little. |

Looking for an old ref's receipt and following an open trade turned out to be one mechanism, a scan. It reads the past at one proof for each page, since a block takes 0.1 s to verify, and asks for blocks' own receipts from the head on.

## Speed

Payments of uneven amounts from one member, 80% to one other, on a devnet of 10 validators with 2 s blocks. The client and the devnet shared two cores of a machine whose load was about 70, so single figures are rough.
The times are the client's processor seconds, with the wall's in brackets. Every row was checked to have settled. Each line adds one change to the line before.

| | 10 rows | 10,000 | 100,000 |
|---|---|---|---|
| Release 0.1 | 0.96 to 1.03 | 34.3 (33.5) | no result in 120 s |
| One tour of the nodes for each 1,024 rows, a bounded backlog, and receipts' files made on demand | 1.08 | 20.5 (24.1) | |
| Envelopes and shared proofs | 0.77 | 4.0 (4.0) | 33.4 (48.8), profiled |
| No `TextEncoder` for ASCII, no hexadecimal for numbers, no message built for a check that passes | 1.10 | | 20.9 (29.7) |
| The backlog spread over up to four pairs of relays | | | 22.9 (26.4), profiled |
| Terms encoded once for each order | 0.79 to 0.87 | 3.3 (3.1) | 19.8 to 22.0 (24.0 to 27.6) |
| The same, with random refs and `refs_kept` 65,536 | 1.5, after 100,000 | | 24.6 and 31.3 (29.9 and 35.8) |
| The same, with `refs_kept` 4 | 1.6 | | 37.9 and 52.8 (48.2 and 67.6) |
| The same, through `sign` and `submit` | | 17.7 (18.9) | |

The last two changes gained little that we could tell from noise. With `refs_kept` 4 the horizon moves in every block, which probably has many rows signed twice.

Ten rows cost mostly Node.js's start and the first pairings. A row of a large file costs about 200 µs. Its floor is four hashes and the reading of one leaf, perhaps 20 µs in JavaScript, so we are ten times above that.
The rest is spread thin: garbage from small arrays (15%), encoding (16%), handshakes (11%) and pairings. One shared buffer for encoding, and connections that are kept open, would be next.
A pairing in WebAssembly would help the small case, at the price of a second library of curves.

## The console

Bug 257 was a call with the wrong arguments, in a worker that no test of CI ran. "131% present" could arise when the page divided one epoch's stake by another's total, so the node now sends both together.
We could not make a retired validator stay at "Catching up", whether it was up or down when it retired, or was restarted later. The browser test now waits for "Retired".

That test's stall failed in 3 runs of 7. It killed all four anchors, and in a stall only anchors and collectors report a roll. So if the collectors were dead too, the page rightly said "not counted since". It now leaves one anchor alive.
