# The API's limits: one bound on memory, and pages of one height

**The problem.** The API counted calls, and not what they held. So each new route or answer needed its own argument for why it was small, and
a review found two with none: a page that saved a multipart body to disk, and a listing of positions that was as large as the member.

**Bodies and time.** Fixing the one `FormValue` would have left the next route open, and the profiler's routes call it too. So both listeners now get
their server from one function, with deadlines by default, and every route outside the schema refuses any body.

**Memory.** Requests as they arrive, and answers as they are made, now count against one budget of 64 MiB. It is shared by address with the
same limiter as connections are, and replaces a separate count of large requests. A call that finds no room is refused. Making it wait would have let
calls that each hold a little block one another for ever.

**Pages.** A statement must be as of one block. The options:

| | Why not |
|---|---|
| Each page as of the newest block | A transfer between two pages shows twice, or not at all |
| Stream a copy of the member's positions | The copy is the memory that we set out to bound |
| Keep a copy for each listing, and page through it | The same, and it needs a table of listings with a timer |
| **Keep the undo logs since the first page's block** | Chosen |

The ledger already keeps such logs for checkpoints. They are shared by all listings and dropped after 32 heights: about 10 MB at 3,000 transfers
a second, by arithmetic, and only while someone is listing. A page copies at most 8,192 positions under the ledger's lock, and undoes the later blocks outside it.

**The result.** One node of a devnet of four, against `c1b0bfa`, one run each. The member has 376,000 positions, and the calls ask for JSON and never read it.

| | Before | After |
|---|---|---|
| A multipart body sent to `/overview.json` | 2,044 MiB written to disk | refused; nothing written |
| Resident memory at its peak, with 100 unread listings | 4,520 MB | 184 MB, from 51 |
| With 500, and then with 2,000 | not tried | 405 MB, and 405 MB |
| `tidewater positions`, over loopback | 2.6 s | 2.8 s |

**What it costs.** Each page takes a round trip, and a listing must end within its 32 heights. At 160 ms that allows about a million positions.
A larger member must list an account at a time, or use a nearer node. The 405 MB is more than the 64 MiB budget suggests, because JSON is
four times the size of protobuf and the collector lets the heap grow beyond what is live.
