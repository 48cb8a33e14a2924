# A JSON service that stores nothing

**Problem.** A back office in Python or Java could read the API, but `Submit` takes only signed binary, and a client means 10,000 words of specification.

| Choice | Taken | Not taken, and why |
|---|---|---|
| State | None. Refs make a repeat safe, and the caller keeps the cursor | A journal, as the gateway has. It needs one because files arrive once; an HTTP caller can repeat. The gateway's state bred its standby and replay problems |
| Rules | The code of `submit`: `bulk.FromFields`, the tally, the judge of voids, the meeting of earlier sides | A schema of its own, which would lag each new kind |
| Sending | The request waits for first receipts | 202 and then the stream: a rejection or a used ref is in no history, so the caller would wait for ever |
| Undecided | 503, with what is known | 200 with `unknown` lines, which a careless caller takes for refusals |
| Amounts | Minor units both ways | Decimals in, as in CSV: a program that sends back what it has read would pay a hundred times as much |
| Stream | JSON Lines, one line an outcome, with `export`'s cursor | Server-sent events, which Python's library doesn't parse. A line a movement, which lets a crash book half a trade |

**Figures.** `examples/python/back_office.py`, 100,000 transfers in requests of 5,000, four validators with 2 s blocks, everything on ten cores that were 80% busy with other work: 6.1, 5.8 and 6.2 s from the program's start to the last booking, or 16,000 a second. The service used 10 CPU-seconds and 400 MB. About 4 s of that is the wait for blocks.
With the service and the program each killed three times during another 100,000, the books had 200,000 distinct movements, and agreed with the position, in all three runs.
