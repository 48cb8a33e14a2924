# Bug 1542: under steady arrivals a release lifts a later hold

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** With a backlog of 30,000 and 300 more instructions a second, a release stayed in the inbox until the flow paused. A hold that came 8 s later had a name that sorted before the flow, and went first. The trade settled.

**Cause.** A listing is no snapshot, so the gateway made two, and took only the prefix on which they agreed. Under steady arrivals they always differ at the flow's newest name, which cut off all that sorted after it.

**Fix.** Beyond that prefix it takes each file that was renamed into the inbox before all that the first listing lacks, by the file system's change time. Nothing that came before such a file can be missing.

**Options that fail.** To take every name that an earlier listing had lets B pass an A that this listing missed. To list again until every possible predecessor is known ends soon for one rising series of names, but takes many listings for random names or several series. A single `getdents` call is a snapshot only on Linux's local file systems.

**Cost.** One `lstat` for each file beyond the prefix, only when the listings differ. On a file system whose renames leave the change time alone, the time is that of the writing. The code for Windows is compiled, and has not been run.

**Tests.** `TestSteadyArrivalsNeitherKeepAMessageInTheInboxNorLetALaterOnePassIt`, `TestAMessagesAgeOnARealDiskCountsFromItsRenaming` and `TestTheOrderHoldsUnderSteadyArrivalsFailingReadsKillsAndANewUnit`.
