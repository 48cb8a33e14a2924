# Commands for desks

**Whose is a bond?** At first any issuer could issue or redeem any ISIN, so one careless or stolen issuer's key could inflate
every bond. The options were ISIN prefixes in genesis, which can't be kept up to date in a file that is fixed, or ownership by
whoever first issues. We took the second, for currencies too. It adds one number for each asset to a checkpoint, and nothing to
a transfer. Opening assets go to the first issuer and cash agent listed: without an owner they would be anyone's to take.
An issuer can still take an ISIN that another has announced but not issued.

**Resuming a file.** A journal of progress on the desk's disk can disagree with the ledger; sending the whole file again can't.
On four validators with 2 s blocks, a file of 60,000 lines was interrupted after 16,384 answers. Sent again, it finished in 8.8 s
and the receiver held exactly 60,000. Its statement of 60,000 verified movements took 0.45 s.

**Statements at a past height** are worked back from the newest positions, so nodes keep no old ones. The price is reading every
block from the statement's first to the newest.

**Reading one's own writes.** Each command is a new client, which had seen no final block and so accepted positions from a node
however far behind. It now first asks its nodes for their newest proof of finality, which a liar can't inflate.

**The runbook** was tried on four `tidewater node` processes with separately made keys, each on its own loopback address. They
voted again 5 s after a restart, 3 s after losing the disk, 5 s after a restore without the signing record, and 5 s after moving to
an address that no peer knew. With a disk lost during a stall the validator waited and said why; the chain resumed 3 s after its override.
