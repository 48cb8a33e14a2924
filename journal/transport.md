# Each limit on links and batches, and how files are kept

[The specification](../docs/specification/network.md) gives what nodes must agree on, and [the manual](../docs/storage.md) what an operator must know. This entry has the choices that a node makes for itself, with their reasons, as they stood at `cac28be8`.

## Links

- A message can be lost, and there are no heartbeats. The layers above notice silence, and send again what matters.
- A node reads at most 256 MiB/s from a relay, and 32 MiB/s from a leaf. Each message counts for 8 KiB more than its size. Consensus has [a far smaller quota](../docs/specification/protocol.md#the-budget) of its own.
- All the messages for one peer from one call of the *engine*, the node's state machine, leave in one write of up to 64 KiB. The writer never waits for a peer.
- On Linux 6.15 or later, lost data is sent again at least once a second, so a link carries on as soon as a partition heals. A link is given up after about 15 s without
  a word from the other machine, and never because the peer is slow or paused. Older kernels give up on a connection whose data has waited for 2 s. Round trips must stay well under a second.
- A node that has just started dials eight peers at a time, in an order drawn by stake, so that hundreds can start together. A dial without an answer gives up its turn after a second. A ledger node dials all the others only once it has caught up.
- A handshake may take 4 KiB, of which 1 KiB for the certificate. One key may make 16 links at once, and then four a second.
- A caller offers a *pass* in its first message, as a second application protocol: its network key, and that key's signature of `tidewater pass 1`, a zero byte, the first protocol, and the number of the validator that it calls, in four bytes. For an introduction that number is all ones. Each known key has a place of its own for one handshake of each protocol.
  Callers without a good pass share 512 places, and are answered 250 a second. When there is no room, the address that has the most loses its oldest.
  A peer that asks for new TLS keys loses its connection, since the answer could block.
- A peer that can't be reached is dialled again about once a second, or every 3 s if nothing listens there. However many peers are away, a validator makes at most 32 failed dials a second.

## A validator and its ledger node

*Packages `internal/link` and `link/socket`.* On one machine the link is a Unix socket without a name, which the ledger node inherits from its validator. [Between machines](../docs/operating.md#a-ledger-node-on-a-machine-of-its-own)
it is TLS 1.3, with one key that both have. Each end first sends the link's version and the chain id, and then frames: four bytes of length, and all the messages that were waiting.
Between machines, the ledger node waits for at most 256 handshakes, as a port for peers does for strangers, and either end gives up after 10 s without a word from the other.

| The validator says | The ledger node says |
|---|---|
| who is who: its index, its network key, the addresses, the handovers and any proposed change | how far it has got on disk, and whether it reaches enough other ledger nodes for a Check certificate |
| which blocks are validated, and their certificates | which block it lacks, and what executing each one did |
| that it has a candidate to judge, or is to propose | whether that candidate is fit, or which batches to name |
| its own condition and final height, when the next height opens, and what is attested | |
| where the true time is, while [a poll](../docs/specification/protocol.md#polling-the-clocks) shows that its clock is wrong | |
| the roll call, and evidence, for the console and the API | an observer's nonce, to get into a block |
| a ping, twice a second, if it started the ledger node | an answer to the ping, once all the work that it had in hand when the ping came has ended |

- **The validator never waits.** It queues what it has to say. If 16,384 messages go unread, which takes over ten minutes, it ends the link and replaces the ledger node.
- **A ledger node that hangs is replaced within about 3 s.** While a ping is unanswered, the validator asks the kernel twice a second what the ledger node's threads are doing. Five looks that find them stopped or all asleep end it, and four that find one at work cancel one of those.
  It counts looks and not seconds, so a pause of both processes doesn't count. Waiting for a core or the disk is work, so a slow ledger node is left alone. But one that has had 20 s of processor time without answering or making a block final is taken to be in an endless loop, and each successor is allowed twice as much. [The journal](hung-ledger-nodes.md) says what this doesn't catch.
- **A ledger node lives for one link,** so it never answers a desk without its validator. When the link ends, the validator starts another ledger node or dials again, after 0.1 s at first and 3 s at most. With a `standby`, it takes whichever of the two machines answers.
- A time is sent as its distance from the moment of sending, so the two clocks need not agree.
- Nothing that holds a vote is sent before that vote is on disk, as on any other link.

**The final height that desks are told never falls,** even if a disk goes back in time. A ledger node reports no height that its validator doesn't know to be final.
After a start it reports none until it has reached both the height that its validator knew when the link was made, and the height that the validator's [nonce](../docs/specification/protocol.md#8-coming-back) shows to be current.

## Introductions

The caller's key must be one that the chain has named, in any epoch or in the proposed change. So a newcomer gets no answer until the operators propose to add it, and none again if they withdraw the proposal.
A validator answers any one caller twice a second at most, and sends 8 MiB of answers a second in all.

A validator asks for an introduction:

- every 1.5 s while no peer has answered it, and also once it has retired, in case it is given stake again;
- at once when it starts, and three more times half a second apart, if its newest block is over five minutes old;
- up to six times after a start, until it has seen the chain move or knows of a final block that is under 10 s old, since the peers that answer may have been away as long as it has;
- every 6 s during a stall, which it can't tell from having lost track of the others, and once it has halted for a fork.

Each time, the validator asks a `--join` address, the next in turn of the relays that it knows of, and one validator drawn from the whole table. It also calls back the last caller
whose key it didn't know, at the port that the caller's certificate names. So it finds the others even if they have all moved.

An attacker that gets itself called back can waste up to a second with each false answer. A validator that sees the chain move asks for no introductions.

If a validator still finds nobody, add `join = ["HOST:PORT"]` under `[peers]` in `config.toml`.

## A peer's health

*Package `internal/p2p/health`.* A validator keeps a view of its peers, by which it routes votes. Its ledger node keeps a separate view of the other ledger nodes, and uses it both for sending batches and for
catching up. From best to worst, a peer is:

| State | Because | Until |
|---|---|---|
| responsive | it has been heard from | |
| unknown | it has not been heard from, and has done nothing wrong | |
| backed off | it answers, but failed at work that it was given | 2 s have passed, doubling with each failure up to a minute |
| silent | it owes an answer that is overdue | any message comes |
| broken | its link broke | it is heard from, or connects |
| banned | it sent something malformed or forged | 7 s have passed. Its link stays closed meanwhile |

A message shows only that its sender can be reached, so nothing that a peer says ends a back-off or a ban. The view decides whom to ask, and
never what is safe.

## Overload

A relay takes a submission only if its next cut has room. It refuses any other whole, as overloaded, before it checks a signature, so a backlog waits at the desks.

- The *window* is what a relay can check and execute in 5 s, by its own measurements, from a sixteenth of a block to three. A member may add to a bulk lane while `what it has waiting < its weight × what is free`: in the window, in that lane, and in that cut.
  So `n` flooding members each get `1/(n+1)`, and the last part stays free.
- A cut has room for 512 KiB, or three times as much as the last. That bounds a flood that begins at every relay at once. While six blocks' worth waits, others take only one batch for each bulk lane.
- A member whose line fits the express lane is let in however full the rest is. So is a copy of what the relay has already.
- A relay takes nothing while it catches up, or is cut off, or its last two cuts have gone a second without being replicated. In a stall its lanes fill, and it then takes no more.

A proposer takes all that waits. In a backlog it takes the express lanes whole, and as much of each bulk lane as of any other, up to half of its window.

Whatever is read in vain counts against the link that it came on, and is forgiven at a sixty-fourth of a block in each interval. At a thirty-second of a block the peer is told to *stop* pushing for 2 s. At an eighth it is left unread, for up to 2 s at a time.
A relay that signs a batch with a forged instruction is banned, and its lanes are shut for 32 heights. A key that is not known here shuts them only until the next final block.

## Forwarders

To *cut* is to pack what waits at a relay into batches, and send those out. One cut is aimed to reach the next proposer 40 ms before the block opens. With 2 s blocks the others come 190, 500 and 1,200 ms before the opening, and there are eight while few relays are busy.
A cut leaves out an envelope with an expiry or `give up` that has passed by the relay's clock, but not yet by the chain's time.

Up to 25 relays send each other batches directly. More stand in groups of about the square root of their number, each within one region. A batcher *pushes* its cut to one *forwarder* in each group.
A group's members all choose the same forwarders, and cut at the same moments. So a forwarder waits 20 ms, and passes on a whole group's batches in one message. Once three relays have acknowledged a batch, its desks are told that it has *replicated*.

| If | Then |
|---|---|
| A forwarder doesn't acknowledge | Its group is served by a neighbour that has, and from then on by the next member that answers |
| A relay has been away | It is told what waits if it has reconnected, and for 30 s is a forwarder only if no other can be |
| A relay misses a batch | Each push from a batcher lists the slots that should have spread by then, and the relay asks for what it lacks |
| A batch is not replicated in 0.75 s, or no candidate has named it a timeout after its block opened | Its batcher *announces* its slots to every relay. While few relays are busy, it does so for any batch that has waited a third of an interval |
| A block names batches that a relay lacks | It asks whoever showed it the block for as much as that can send to all. Beyond four batches, each also gets a *hub*, drawn by stake, which asks the proposer and serves everyone else |
| A request gets no answer in 200 ms | It asks others, and the signers of the block's Check certificate if there is one. The wait doubles at every third try, up to 2 s. Repeats are rationed to 512 KiB a second |
| Many relays ask for much at once | Answers leave at 16 MiB/s after the first 8 MiB, shared out by stake |
| A relay is [catching up](../docs/storage.md#catching-up) | It asks for nothing and checks nothing, but keeps what is pushed to it |
| A relay restarts | It has nothing waiting, and its desks send again. It finds on its disk any batch that a block names |

## Full links

A batcher whose batches are not acknowledged takes no more, and sends none again while under a fifth of its forwarders have answered.
A relay's links are *congested* if the kernel finds packets queued for 100 ms, or lost, on its links to over half of the relays' stake. Faulty relays hold too little to feign that.

- It then takes nothing while a batch of its own has gone 0.4 s without being replicated, and afterwards four-fifths of its usual cut. That limit doubles in 3 s, and is gone after 15.
- It asks only for batches that a block names, after 1 s, and again after 2 to 8 s.

So a network that is offered more than its links carry goes on settling, and the rest waits at the desks.

## The signing record

**Back up anything but `signing/` and its note, and never restore either.** An old record counts as lost, and is noticed in three ways:

- The log holds its own inode and time of birth, which a copy doesn't share.
- An empty file beside it is renamed after each sync, to `count-` and the number of records. A log that is written over in place has fewer. The log holds that file's identity too.
- `data.signing-note`, beside `data/`, names that file, and the log's count when it was last rewritten. A rewriting counts as a record, so a hard link to the log of before it has fewer. It stays behind if `data/` or `signing/` is moved aside, or is on a volume of its own that is rolled back. If it can't be written or read, the validator does without.

Neither file is ever ahead of the log, so no power cut makes a record look old. But one that comes back with a snapshot of all these files looks sound, and could let the validator vote twice.

Every record and page has a CRC-32C, and every piece its hash. Files are only appended to, cut short, or replaced whole by renaming.

## When something is wrong

**What fails its checksum, or can't be read, is fetched again, and the sound data around it stays.** So are stored outcomes that don't match [the block's hash of them](../docs/specification/encoding.md#the-state-commitment). A flipped bit usually costs one block, and at worst the rest of its segment.

Those heights are a *gap*. A node finds gaps as it starts, when a read fails, and by *scrubbing*: it reads its history at up to 4 MiB a second, and then rests for an hour. It asks its peers for the blocks until it has them or would have pruned them, and meanwhile tells desks to ask another node.

A block that fills a gap must be the parent that the next block names, since retired keys can seal others. If the next comes later and names another, the block is replaced once no gap is left above it. Until then a node may serve it, but a history without gaps is one chain.

**An archive is `repairing`,** and `/health` answers 503, until it has every block with its signatures, and has indexed them. It votes and serves meanwhile. That follows a gap, catching up, and becoming an archive. A copy of a `ledger/` must first read every block, which is quicker than fetching them.
Its validator says `repairing` too, and also while that ledger node is down or catching up. So does any relay whose ledger node is on another machine and out of reach.

## What is synced when

To *sync* data is to wait until the disk has it, so that it survives a power cut.

- A batch is written once, as it arrives. It is synced before the ledger node lets its validator vouch for a block that names the batch, which the validator does with a Check vote.
  A batch that is in no final block is kept, across restarts too, for 512 heights, which is over eight minutes, unless 65,536 newer ones crowd it out.
  But before a Check vote the ledger node reads each of the block's batches back, writes afresh any that is damaged or lacks its signatures, and notes in the log that it has vouched for them. Those are kept until their height is final, whatever else comes.
- A vote is synced to the signing record before it is sent. So is the number of entries that have been synced so far, in a second file.
  That number tells two kinds of damage apart. A broken entry beyond the number was still being written when the power failed, so its vote was never sent, and the entry is cut off. A broken entry within the number may be a vote that was sent, so the record is reported as corrupt.
- A final block is synced before anyone is told of it. Its record points at the batches that are already on disk, which are not written a second time.
  Blocks that become final together share one sync.
- A handover is synced before any later vote leaves. Starting reads them all back, without checking their signatures again.
- A checkpoint's pieces are synced before the file that lists them, and that before any older one is removed.

A full disk or a failed sync stops the process that meets it. Make room and start it again. A validator starts its ledger node again by itself.
After a failed sync the system may go on showing bytes that will never reach the disk. So the node cuts them off before it stops, and a node that starts reads its logs from the disk, not from the system's cache.

## Checkpoints

A *checkpoint* is the ledger's state at one height. One is taken every `checkpoint_interval` heights, 8 by default, and [a later block commits to it](../docs/specification/encoding.md#the-state-commitment). It costs what has changed since the last, however large the ledger is.

Positions, accounts, assets, bonds' terms, remembered refs and open trades are *tables* of rows. At each checkpoint, a table that has changed gets new *pieces* of two kinds:

- its **changes,** which are the rows that differ, at about 40 bytes for each transfer
- a **sweep,** which is a fresh copy of its next range of rows, twice as large as the changes

Sweeps go round and round a table, and each lap makes the pieces of the one before needless. So a checkpoint shares nearly all its pieces with the last, and needs at most one and a half times the ledger's size.
That size is about 10 bytes for a position, 130 for an open trade and 18 for a [remembered ref](../docs/specification/ledger.md#refs). The rest of the state is small, and is written whole when it changes.

A checkpoint is *whole* on a node that has all the pieces that it needs. One that isn't can still be reached from an older one by the changes between, so a node keeps its newest whole checkpoint however old that is, and all that follow. With none whole, it keeps them all.
A relay reads one piece every 5 s to find damage, and fetches what its newest checkpoint lacks.
A relay that starts with a damaged piece may have no whole checkpoint, and then catches up from the opening positions. An observer can't fetch pieces, so it keeps each in two files, and mends either from the other when it reads them.

A longer interval saves little, and makes a return slower. But [a day's books](../docs/specification/histories.md#a-days-books) are hashed whole within half an interval, which for 20 million positions can hold up one block a day. [The journal](checkpoint-log.md) has the costs.

## Catching up

A relay's ledger node that has been away fetches what it missed from other relays' ledger nodes. Meanwhile it answers no desk and vouches for no block, but its validator votes.
A leaf has nothing to fetch, and [observers](../docs/observers.md#running-one) catch up differently.

1. **It opens its own data:** the newest checkpoint that it can reach, and the blocks after it. If damage has left it more than 18 intervals of blocks to replay, or anything has left it 16,384 heights more than that, it tries the steps below first. An observer always replays them here.
2. **Its validator tells it how far the chain has got.** The mempool keeps the batches that arrive, so the newest blocks need no fetching. It checks no desk's signature until the node has caught up, or is stuck.
3. **It skips to the newest checkpoint,** if that is quicker than replaying or no peer delivers the next block. That is *snapshot sync*. It fetches only the changes since its own last checkpoint, and applies them in place.
   If it has missed more than a lap of sweeps and 16 checkpoints, or has no opening positions, it fetches the pieces that it lacks of the whole. Peers keep those for about four minutes, and relays that fetch one checkpoint pass its pieces on.
4. **It fetches and replays the blocks after that,** from many relays at once, lowest first. It asks only for the batches that it lacks, and without desks' signatures, since a block is final only after ledger nodes have checked those.
5. **Once it has caught up, it makes its history whole.** It fetches the skipped blocks oldest first, at 2 MiB a second, and an archive also their signatures, at 1 MiB. On a [crowded machine](../docs/specification/protocol.md#crowded-machines) both rates are divided by the slowdown, up to 16.
   Until then it tells desks to ask another node about those blocks, and an archive is `repairing`. A relay whose own blocks are all old enough to be pruned drops them, and begins its history at the checkpoint.

A ledger node has a niceness of 2. Catching up, serving and saving checkpoints run at 8, so votes come first, and then the block in flight. But fetching and applying changes runs at 2, and so does a return that has taken 6 s, or it might never gain on the chain.

Every proof, batch, piece and stored outcome is checked on arrival, and a peer that lies is banned. After a crash, only what is still missing is fetched.
A request that takes three times as long as usual is also put to a second peer. If all large answers are late, the relay's own link is probably slow, so it repeats only one request at a time.
Any later seal proves a block too, so a true proof can be padded. If one has more than six headers, eight more peers are drawn by stake, and the shortest proof that comes within 2 s is stored. An observer hears eight streams.

### Returning in a crowd

Opening a ledger and catching up take about two seconds of a core. If many ledger nodes did that together, they would starve those on the same machines that the chain is running on.
So a relay measures how long its own start had to wait for a core. If the start took over three times as long as it would by itself, the validator votes as usual, but starts its ledger node only after a random wait.

- At six times or more, the wait is up to 10 s for a relay with the relays' mean stake. It is shorter for more stake, and longer for less, up to 30 s.
- **It lasts only while the cores are busy.** Each second for which they stand idle takes 20 s off it. So it is at most 3 s on a machine that is half idle, and 7.5 s on one that is 85% busy.
- **It lasts only while the chain moves.** If no height is ratified for 3.2 s, or in the first 2 s, what is left of the wait passes ten times as fast.
- It comes once after a start, and never for a ledger node on another machine, or when a network is founded. Meanwhile the relay's API doesn't answer, and its log's line `started` has `staggered=true`.

### Changing roles

A change of stakes can make a leaf a relay, or a relay a leaf. The validator then starts or stops its ledger node. It also replaces its *router*, the part that sends and receives votes, because a router works either as a relay's or as a leaf's.
The validator's process and its consensus state stay as they are. So the validator keeps its right to sign and misses no vote, even if dozens of leaves become relays while much stake is away.

A leaf starts a ledger node as soon as a stake table is proposed in which it would be a relay. That ledger node catches up as described above, and gets new batches meanwhile like any other, while the validator goes on voting.
The validator says that it is ready for the new table only once its ledger node has caught up. If the change is withdrawn, the validator stops the ledger node again.

A relay that becomes a leaf keeps its ledger node serving desks and making batches until the new table has made a block final, which is two blocks of transfers after the handover.
Clients learn of the handover from their receipts, and have moved to other relays by then. The validator then stops the ledger node and **deletes nothing**. If it is ever a relay again, it goes on from those files.

When a validator that is set to be an archive becomes a relay, it must fetch every old block from the existing archives. Those may no longer be relays: the same change may have made them leaves, or retired them.
So an archive that becomes a leaf, retires or is convicted still runs a ledger node. That ledger node doesn't follow the chain. It only gives relays the old blocks that no other relay has.
A retired validator has no links to the others. So a new archive that has failed to get a block from anyone else
dials the retired validators, 32 at a time. They may do nothing but answer its requests, and each answer is checked like a relay's.

An archive that is no longer a relay gives desks and observers nothing, because it can't know which members' keys have been replaced since. Desks get old receipts from the new archive, once that has fetched the blocks.
**So keep a retired archive running until some relay is an archive whose condition is `healthy`.** If you have stopped the retired archive too soon, start it again.

### Serving

**A relay gives blocks and checkpoints only to other relays,** since those show every member's instructions and positions. It serves the relays of the stake table in force, those of a table that is proposed, and those of the outgoing table until the new one
has made a block final. Any other validator is told "unavailable", and is not banned, because it may have heard of a change sooner or later than the relay that it asks.
So an archive that has become a leaf, or has retired, still gives blocks but gets none: it can't fill a gap of its own unless it becomes a relay again.
Nor can it tell what it lacks, so such a leaf is `repairing`. Set `archive = false` once some relay is an archive that is `healthy`.

Serving is limited, so that it can't delay a relay's votes. A relay prepares one answer at a time. All relays together send 640 MiB a second at most, whatever consensus is doing. Each relay's budget is an equal part of that, but no less than 1 MiB a second and no more than 16.
A relay queues as many requests as it can answer in half a second. It answers further ones with "busy", and their senders ask another relay. In the queue, the peer that has lately been sent least goes first, and requests that only repair old history go last.
A relay serves whatever it has, even before it has caught up itself, so relays that return together soon serve each other.
