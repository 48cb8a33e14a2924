# Bug 275: two traps after a migration

Both showed on five validators that had run release 0.1, and were migrated home by home.

**A healthy archive without the old history.** A newcomer with 40% of stake became an archive, fetched every block of the new chain, and said `healthy`. It could give no statement of an older day. The operator's guide lets the old archives go once their successors are healthy, which would have lost that history and its used refs.
Such an archive is now `repairing`, and says how to give it the bundle. That had not worked either: `migrate` said that it was done, but gave the history only to the first table's relays. To have peers serve the old outcomes would be better, but needs a new message with its own proofs. Relays' checks of archives still sample only the new chain, so `tidewater_archived_stake` counts such an archive.

**A fresh signing record for a key that had voted.** A validator lost its disk, and got its files back from a backup that had the old genesis. The node said to run `tidewater migrate`, which took the old genesis as proof that the validator had never been on the new chain. In that run the node did then refuse to vote, once it had heard from its peers.
Now only old data earns a fresh record. The price is that a validator which lost its disk just before the migration waits for the chain to move, as after any lost disk.

The tests are `TestTheRecordedDevnetAndGatewayAreMigratedAndGoOn` and `TestAValidatorThatHasLostItsDiskSinceGetsNoFreshSigningRecord`.
