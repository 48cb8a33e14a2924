# Bugs 758, 759 and 760: the bucket's commands on stores that differ

**How they showed.** A model-run reading of S3's documents found them, and mock stores showed the first and the last.

| Bug | What happened | The fix |
|---|---|---|
| 758 | A store that ignores `start-after` lists from the start, so `bucket reencrypt` never ended. | Names that come too early are left out. If the store also cuts a listing short and gives no token to go on with, the error says that it must support ListObjectsV2. `bucket init` tries that at once. |
| 759 | A command gave up after two attempts 50 ms apart, though a busy store asks for a slower pace. | Commands make seven attempts, and double a random pause from about 0.1 s. A node still makes two, since desks wait for its reads, and it comes back to its own work every 3 s. |
| 760 | With the bucket's name at the end of the endpoint, a listing asks for an object. Its "no such key" was reported as damage. | The error names the endpoint. |

**The cost.** A command takes up to 6 s to say that its store is out of reach.

`TestAStoreThatListsFromTheStartGivesTheRightNamesOrAClearError`, `TestACommandOutlastsAStoreThatAsksItToSlowDown`, `TestAnEndpointThatEndsInTheBucketsNameIsNamedAsTheCause`.
