# Bug 425: after a restart, relays pruned blocks that the archive had yet to fetch

**How it showed.** An independent model-run test of storage found it. The only archive was fetching its history when all nodes were restarted. Afterwards no node had the blocks of five of ten sampled transfers.

**The cause.** What was spared was only in memory, and a relay's first checkpoint pruned before the archive had said what it lacked. A claim also ran out while its archive was down.

**The fix.** A relay that starts with blocks spares them all, until archives have had two minutes to speak. That time doesn't run for an archive that is out of reach. Saving the claims would not have covered an archive that loses its disk in the same power cut.

**The cost.** For that time a relay's history grows, within the same bound of twice `keep_blocks`.

`TestARelayThatRestartsPrunesNothingUntilArchivesHaveHadTimeToSpeak`.
