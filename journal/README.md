# Journal

One file for each key decision: the problem, what was tried, the numbers, and what we had wrong. Entries are history, so the older ones use
older words and commands. One that has been superseded says so in its first line. [The documents](../docs/architecture.md) describe the system as it is.

**The baseline** is `e26da0c`: the first commit that did the main job from end to end.
In three runs of 64 validators on one 32-core machine, at 3,000 transfers a second for two minutes, every row was answered, with a p99 of
4.50, 4.47 and 4.52 s and 4.72 s at worst. A validator took 0.063 to 0.069 core and 119 MB, and received 440 KB/s.

| The newest decisions, of release 0.4 | |
|---|---|
| [testing-release-0.4](testing-release-0.4.md) | What each test found, by rank, and how much of that a fix had caused |
| [release-0.4-at-full-size](release-0.4-at-full-size.md) | The last check of the hardest days, and what the fixes cost |
| [release-0.4-faults](release-0.4-faults.md) | The last check's fault trials, and the second checker's cases |
| [release-0.4-cases](release-0.4-cases.md) | The cases of every earlier bug, played again |
| [release-0.4-seeds](release-0.4-seeds.md) | New seeds, mutants and fuzzing |
| [release-0.4-record](release-0.4-record.md) | Clients' requests under faults, judged against the promises, and the upgrades |
| [weaker-promises](weaker-promises.md) | Each promise that release 0.4 words more weakly than 0.3, and why |
| [strictness-put-back](strictness-put-back.md) | What became of each test that release 0.3 had loosened |
| [joint-signatures](joint-signatures.md) | A void that covers what was signed together with the sender, and an operation that is done once |
| [repair-in-ranges](repair-in-ranges.md) | Why repair was slow, and an archive that answers around its gaps |
| [leads-of-access-and-upgrades](leads-of-access-and-upgrades.md) | What became of each lead of those two tests |
| [leads-of-desks](leads-of-desks.md) | What became of each lead of the tests of desks and of a custodian's week |
| [climbs](climbs.md) | A black start, a crowded day and an upgrade at full size: where their time went, and what the cures gained |
| [timing-the-climbs](timing-the-climbs.md) | The last release against the cures, three times each on one machine: gains, costs and the worse runs |
| [transfers-first](transfers-first.md) | A settlement clock that yields to a backlog, with a floor |
| [a-long-agenda](a-long-agenda.md) | Rows and undoing that cost no more behind a night |
| [first-blocks](first-blocks.md) | Why the first blocks after a stall were wasted, and stopping a block that has lost |
| [blocks-by-age](blocks-by-age.md) | Filling blocks oldest first, without favouring a flood |
| [opening-a-ledger](opening-a-ledger.md) | Where a start's time goes, and what fresh memory costs |
| [returns-on-full-machines](returns-on-full-machines.md) | Priorities, chores and checkpoints of a relay that returns |
| [leaves-in-a-change](leaves-in-a-change.md) | What a change of keys costs every validator |
| [shedding](shedding.md) | Keeping out a peer that lies or floods, for as long as the chain can spare it |
| [asking-for-nods](asking-for-nods.md) | Links that nod only when asked, and second calls without a handshake |
| [stand-ins](stand-ins.md) | Appeals that grow with the relays, and the longest wait again |
| [gathering-digests](gathering-digests.md) | Readmission without a packet for each pair of relays |
| [looking-at-the-cores](looking-at-the-cores.md) | Stretching and shortening waits during a slow round |
| [seconders](seconders.md) | A second relay's word against censors, and what it costs |
| [sending-in-a-stall](sending-in-a-stall.md) | What clients send while the chain stands |
| [rows-in-slow-pairs](rows-in-slow-pairs.md) | Why rows missed a block when pairs were slow, and what is left on the crowded day |
| [slow-votes](slow-votes.md) | A relay's window that spans a slow pair |
| [recording-version-4](recording-version-4.md) | A recorded network and recorded days, so that no fix changes a released result |
| [agents-log](agents-log.md) | A log of payments, and bonds that return only on evidence |
| [close-out-as-a-review](close-out-as-a-review.md) | A close-out on the settlement clock, and a bound on the runs that are discarded |
| [open-now](open-now.md) | Who may call a trade open, and a read that is fresh by two clocks |
| [rations](rations.md) | Leaving at the desks what the settlement clock can't carry |
| [memory-under-load](memory-under-load.md) | What a burst takes of a relay's memory, and a window that heeds the limit |
| [effects](effects.md) | One table of what each kind moves, and switches that must name every case |
| [judging-a-restart](judging-a-restart.md) | What a restart keeps, who signs it, and who takes it |
| [what-the-later-fixes-cost](what-the-later-fixes-cost.md) | `31dc82aa` against `d71c637a`, three times each: a high load with a power cut, and the ledger's time for a transfer |

| Release 0.3 | |
|---|---|
| [end-of-the-round](end-of-the-round.md) | What release 0.3 meets, what it misses, and what to do next |
| [version-4](version-4.md) | One version for all new rules, a recording before it, and what a new chain id did to the seeds |
| [restart](restart.md) | One signed restart for forks, restores, lost records and a lost third, in place of three procedures |
| [confirming-a-restart](confirming-a-restart.md) | How verifiers, clients, gateways and observers stop at a restart, and a desk lists what it lost |
| [checked-netting](checked-netting.md) | A search proposes, a check gives seniors their cover, and slices decide nothing |
| [one-run](one-run.md) | How a run pauses, outlives a revocation, and stays fair on a deep book |
| [a-shorter-decision](a-shorter-decision.md) | Why a check no longer tears a tight day down, and knots that are decided apart |
| [fresh-reads](fresh-reads.md) | A read is fresh by the certified time, or it fails, in place of five guesses |
| [large-books](large-books.md) | How a million open trades are listed in bounded memory, at any round trip |
| [cosigners-refs](cosigners-refs.md) | Why a cosigner signs under a ref of its own |
| [exact-refs](exact-refs.md) | Refusing a file's refs that a spreadsheet could respell, in place of searching for them |
| [loosening](loosening.md) | Which commands need a ref, and how a ref stands for one amendment |
| [recent-blocks](recent-blocks.md) | Each block in the bucket within seconds, and a ledger from the bucket alone |
| [going-back](going-back.md) | Taking a ledger and its bucket back from blocks that a restart has given up |
| [backlogs-and-returns](backlogs-and-returns.md) | Large envelopes and appointments in an overload, paced redials, relays behind a cut, and leaves that vote everywhere |
| [simpler-client](simpler-client.md) | A home relay, one rule for sending again, and departures that follow the blocks |
| [fewer-batches](fewer-batches.md) | 32 batchers, shared forwarders, a door that bears overload, first proposers that name what they have yet to check, and a ceiling on floods |
| [pace](pace.md) | Blocks that slow down on busy machines, by what relays say of their idle time |
| [short-blocks](short-blocks.md) | One vote for a block and its closing block, deputies for an absent proposer, and a pace that averages |
| [flat-trades](flat-trades.md) | Open trades in packed records, a tree of digits, and sums that are changed in the order of their memory |
| [cheaper-rows](cheaper-rows.md) | Huge pages again, a quicker parser, no replay before a skip, and why a row still costs more than half |
| [where-the-time-goes](where-the-time-goes.md) | The peak day by phase beside its limit, the highest rate, and which rows are slowest |
| [cost-of-version-4](cost-of-version-4.md) | The peak day before and after these fixes, and a small night |
| [manual](manual.md) | What was cut from the manual, and why it stops short of its aim |

| The main job | |
|---|---|
| [closing-block](closing-block.md) | The later block comes at once: with a proposer or without |
| [signing-rules](signing-rules.md) | Why all stake votes, and the three rules that make it safe |
| [relays](relays.md) | One static backbone, instead of sampled collectors and signature checks everywhere (partly superseded) |
| [anchors](anchors.md) | One way for votes, with a bound on time and on work, against sending every vote to hubs (partly superseded) |
| [rounds](rounds.md) | Where a pair of heights spends its time, and a collector in each region |
| [work-budget](work-budget.md) | Trouble must make no more work: recalls, one beat for repairs, paced rivals, and sparing full relays |
| [twins](twins.md) | Which of a relay's two ledger nodes is active, and why only silence changes that |
| [slack](slack.md) | How much of the ledger nodes' stake a block needs, and a standby for a ledger node |
| [parts](parts.md) | Splitting the consensus core and the router into parts that own their state |
| [longest-wait](longest-wait.md) | Checking that bound against the code: what was false, what we changed, and what is still open |
| [timers](timers.md) | What each wait of consensus guards against, the sum of the longest wait, and how we relate to other designs |
| [transport](transport.md) | Each limit on links and batches, and how files are synced, mended and fetched |
| [packets](packets.md) | What a packet costs on real machines, and why links stay on TCP |
| [roomy-deployment](roomy-deployment.md) | What the roomy deployment and the four disasters show |
| [last-check-at-full-size](last-check-at-full-size.md) | Every day of the target on the final code, and the highest rate |
| [last-check-timings](last-check-timings.md) | Three versions in turn on one machine, and the night, short blocks and a replay on the final code |
| [last-check-compatibility](last-check-compatibility.md) | Old bugs' cases, upgrades under load, old commands, and tests that lost lines |
| [last-check-seeds](last-check-seeds.md) | Mutants, fuzzing, new seeds, and the tests of open bugs |
| [rehearsal-of-the-last-check](rehearsal-of-the-last-check.md) | What `make promises` and `make faults` showed on crowded cores |
| [last-check-faults](last-check-faults.md) | Every run of `make faults` in the last check, and the cause of each failure |
| [last-check-promises](last-check-promises.md) | The last check: the promises, recorded under faults |
| [full-size-version-4](full-size-version-4.md) | The peak day, the night and the grey day in protocol version 4, on the standard deployment |
| [entitlement](entitlement.md) | A leaf may use only a few relays, and every link has a quota |
| [parameters](parameters.md) | Committee size, timeouts and the roll call, against Dusk's values (partly superseded) |
| [network](network.md) | Links, and batches against their erasure-coded rival |
| [batchers](batchers.md) | Why the relay that takes a transfer batches it, and when (partly superseded) |
| [lanes](lanes.md) | Two lanes with fixed credit for each relay, in place of twelve limits, and a grid of forwarders |
| [forwarders](forwarders.md) | Two hops for batches, so that what a batcher sends doesn't grow with the table (partly superseded) |
| [encoding](encoding.md) | Why peers' messages are not protobuf |
| [failover](failover.md) | How the client avoids waiting on a bad relay |
| [tails](tails.md) | Why a busy desk reads its receipts from the feed, and how soon it leaves a relay |
| [burden](burden.md) | Which relay gets an envelope, and what a client does in a stall |
| [door](door.md) | Envelopes and shared proofs between a desk and a relay, and what they cost |
| [sending-again](sending-again.md) | How a client gets the first answer for a ref, and the 10,000 sequences that checked it |
| [roles](roles.md) | Leaves without a ledger, against every validator with one |
| [order-first](order-first.md) | Votes that wait for no ledger, against relays that check and execute before they vote |
| [two-processes](two-processes.md) | The validator and its ledger node as parent and child, and what the second process costs |
| [hung-ledger-nodes](hung-ledger-nodes.md) | Replacing a ledger node that hangs, and never one that is only slow |
| [measurements](measurements.md) | Earlier runs on 2,000 validators and on one machine, and each design against the last |
| [throughput](throughput.md) | What limited the rate, before every relay batched (partly superseded) |
| [cometbft](cometbft.md) | Making the comparison fair |
| [lifecycle](lifecycle.md) | A million trades that wait, at a bounded cost to each block (partly superseded) |
| [funded-trades](funded-trades.md) | Funded trades overtake a backlog, the night costs half, and a larger last window |
| [debts-outlast-obstacles](debts-outlast-obstacles.md) | How a closing leg or a claim waits for a suspension, a freeze or a quota to pass |
| [a-night-without-pauses](a-night-without-pauses.md) | Only a transfer whose ending is in doubt waits, and the clock works in small blocks that follow at once |
| [hostile-nights](hostile-nights.md) | What hostile members can still delay, and where a night's time goes |
| [turns](turns.md) | What may go ahead of a clock that is behind, and the exceptions that must stay |
| [settlement-clock](settlement-clock.md) | A backlog that only delays: the property, large days, hostile members and the night |
| [netting](netting.md) | Which waiting trades settle together, against the linear relaxation |
| [accounts](accounts.md) | Members' own identifiers at little cost, and keeping dust out |
| [payouts](payouts.md) | Paying all holders of a bond or none, without a long block |
| [business-day](business-day.md) | The register, zones, cut-offs and added holidays |
| [locks](locks.md) | Delivery against an outside payment, and why the agent first says that it pays |
| [auditing-locks-and-defaults](auditing-locks-and-defaults.md) | Rules that read members' feeds, and what runs under faults showed |
| [supervision](supervision.md) | A supervisor's reads, a proof of holders that costs transfers nothing, and a default |
| [collateral](collateral.md) | Links, repos, pledges, cash and claims, without new rules for the queues |

| A validator's cost | |
|---|---|
| [execution](execution.md) | Positions and open trades in memory, a few microseconds a transfer (partly superseded) |
| [flat-tables](flat-tables.md) | A table for each account against packed pages, and matching by a hash |
| [credible-nodes](credible-nodes.md) | Whose word the client takes when there is no proof (partly superseded) |
| [refusals](refusals.md) | Slowing a flood of refused calls, but not a desk at the same address |
| [cost](cost.md) | What grows with age, packed positions, and why the ref log had no bound (partly superseded) |
| [last-check](last-check.md) | What was run after the fixes, what failed, and what was left out |
| [what-the-fixes-cost](what-the-fixes-cost.md) | Speed, availability and formats, beside `13152dee` |
| [desk-signatures](desk-signatures.md) | Our own Ed25519 batch equation: why we dropped it, and what brought it back (partly superseded) |
| [envelopes](envelopes.md) | A member's instructions travel whole from the desk to the disk, and what a transfer costs a ledger node |
| [signature-hints](signature-hints.md) | Desks' signatures without AVX-512: the batcher's hints, and weights of 64 bits |
| [hot-path](hot-path.md) | Hashing and signatures in lanes, huge pages, prefetching and priorities, from a proposal to its receipts |
| [serial-lane](serial-lane.md) | Checkpoints that are cut while blocks execute, and hashing in pairs, which gained too little |
| [capacity](capacity.md) | Larger blocks, fewer packets, and a window that follows the chain: from 32,000 rows a second to 49,000 |
| [right-of-way](right-of-way.md) | Holding other work back while a block executes, which gained nothing |
| [relay-cpu](relay-cpu.md) | A relay's CPU, down to 56%, and why the large savings that are left would make desks wait |
| [ref-index](ref-index.md) | Sorted runs of our own, against Pebble |
| [vote-signatures](vote-signatures.md) | What a BLS check costs, and which shortcuts are safe |
| [storage](storage.md) | Writing each batch once; a signing record that knows when it is short |
| [record-digest](record-digest.md) | Why a block's results cover every byte of its stored outcomes |
| [damage](damage.md) | Why recovery deletes nothing that is sound; gaps and scrubbing |
| [checkpoint-log](checkpoint-log.md), [checkpoints](checkpoints.md) | Checkpoints and returns that cost what has changed; the first design, which wrote the whole state |
| [deep-return](deep-return.md) | Where a return to 20 million positions spends its time; packing pieces |
| [refs-once](refs-once.md) | Why a ref is used once, for ever, and what that costs |
| [bucket](bucket.md) | Old history in an object store: volumes, their index, and whether it holds at 4 billion |
| [histories](histories.md) | Proving that a member has missed nothing |
| [migration](migration.md) | Why format 2 starts from a new genesis |
| [performance](performance.md) | The measurements of format 1, with [earlier ones](performance/earlier.md), [CometBFT](performance/one-machine.md) and [the fault trials](performance/faults.md) |
| [full-size](full-size.md) | The four days on 2,000 validators |
| [long-run](long-run.md) | An hour under load, the last sweeps, short blocks, and CometBFT |
| [statements](statements.md) | Proving a member's positions for about 1% of a relay |

| Faults | |
|---|---|
| [coming-back](coming-back.md) | A nonce in a block, instead of a poll of the stake |
| [starved-return](starved-return.md) | A return on a third of a core: no signatures meanwhile, and fresher checkpoints |
| [slowest-returns](slowest-returns.md) | Why one relay in 59 took 30 s or more to return at full size, and two small mends |
| [catching-up](catching-up.md), [stampede](stampede.md) | A relay's return in seconds, and how it grows; the first design, in which every validator caught up |
| [changing-roles](changing-roles.md) | Newcomers, new keys and new roles in a node that keeps running (partly superseded) |
| [faults](faults.md) | Trials on real processes, and what they broke |
| [canaries](canaries.md) | Approved builds: what names a build, who may try one, and a replay beside a running node |
| [bad-upgrade](bad-upgrade.md) | Builds that compute wrong results, a deadlock between two of them, and the ways back |
| [archives-by-stake](archives-by-stake.md) | Keeping the history on over a third of stake, what that costs, and checking the claims |
| [running-a-node](running-a-node.md) | Half-closed streams, stuck logs, signals, and defaults that leaked |
| [busy-relays](busy-relays.md) | Why slow relays made each other slower, and what still limits a backlog |
| [many-relays](many-relays.md) | Mass returns and power cuts on small machines: fewer relays, paced calls, priorities, and starved ledger nodes |
| [starts](starts.md) | Cheaper starts that yield to their neighbours, links that outlast a slow peer, and fetching nothing twice |
| [returns](returns.md) | Starts stand back, a machine has turns for its ledger nodes, and those that return ask for less |
| [backlog](backlog.md) | Small blocks one after another, and where the time goes after a stall (partly superseded) |
| [overload](overload.md) | Turning work away before it is checked, and timeouts that made a slow network slower (partly superseded) |
| [hardware](hardware.md) | The measurements behind the rule for a relay's cores and bandwidth, and when a node says that it is short |
| [clocks](clocks.md) | Why slow clocks in an outage hold dated trades back, and why we let them |
| [signing-time](signing-time.md) | Why a signature says when it was made, and what that costs |
| [backdating](backdating.md) | Why a block may not be dated yesterday, and why that is its only lower bound |
| [floods](floods.md) | Sharing blocks among members, and censors that stuff them (partly superseded) |
| [rationing](rationing.md) | Lanes and claims: sharing relays' work out by who sent a batch, and work that slowness makes (partly superseded) |
| [padding](padding.md) | Why a full block can still be a censor's, and why an honest proposer repacks (partly superseded) |
| [simulator](simulator.md) | What 100,000 seeds showed |
| [one-simulator](one-simulator.md) | Liars meet the whole engine, and each attack is written once |
| [machines](machines.md) | The simulator charges for work: what was measured, what was fitted, and what it still misses |
| [engine](engine.md) | The validator as one state machine, and what simulating all of it found |
| [mutants](mutants.md) | One-line faults that the tests missed, and tests that a rewrite had weakened |
| [review-of-commands](review-of-commands.md) | A model-run review of refs, statuses, units, zones and the upgrade to version 4 |
| [review-of-restarts](review-of-restarts.md) | A model-run review of the restart's model, Halt, draft and signing |
| [review-of-cursors-and-checks](review-of-cursors-and-checks.md) | A model-run second reading of those reviews' fixes, and of bugs 930 and 931 |
| [review-of-storage](review-of-storage.md) | A model-run review of ledgers and buckets across a restart |
| [review-of-records-turns-and-batchers](review-of-records-turns-and-batchers.md) | A model-run review of flat trades, early turns, batchers and the merged audit |
| [review-of-desks-at-a-restart](review-of-desks-at-a-restart.md) | A model-run review of how verifiers, clients, exports and gateways take a restart |
| [review-of-fresh-reads](review-of-fresh-reads.md) | A model-run review of fresh reads and the sending time |
| [review-of-cosigners](review-of-cosigners.md) | A model-run review of cosigners' refs and large books |
| [review-of-reviewers-fixes](review-of-reviewers-fixes.md) | A model-run review of those reviews' fixes, across the upgrade and with wrong clocks |
| [review-of-netting](review-of-netting.md) | A model-run review of version 4's run |
| [review-of-followers](review-of-followers.md) | A model-run review of the fixes of bugs 865 and 866 |
| [review-of-the-night](review-of-the-night.md) | A model-run review of knots, of a return in a night, and of transfers that go ahead |
| [review-of-signatures](review-of-signatures.md) | A model-run review of hints, short weights, checkpoints beside blocks, and five changes to tests |
| [review-of-leads](review-of-leads.md) | A model-run review of leads, joint checks of certificates, and the ledger share in version 4 |
| [review-of-early-closing](review-of-early-closing.md) | A model-run review of early closing, deputies, approved builds, and bug 1185's fix |
| [test-review](test-review.md) | Which tests funded trades and withheld drafts had weakened, and what is restored |
| [leads](leads.md) | Suspected bugs, and what became of each |
| [known-attacks](known-attacks.md) | Every attack that we know of, on time or on privacy, with its cost |
| [attacks](attacks.md) | What an adversary who reads the schedule can make desks wait |
| [four-disasters](four-disasters.md) | Rows sent on receipts, and the harder target's scenarios |
| [bench](bench.md), [audit](audit.md) | Measuring and checking, so as to be believed |
| [promises](promises.md) | What the two checkers found under the hardest schedules that the promises allow |
| [bugs](bugs.md) | Every bug found, with its test |

| For users | |
|---|---|
| [observers](observers.md) | Following final blocks over the API, and what that can cost a relay |
| [governance](governance.md) | How amendments get into blocks, take turns, and are rationed |
| [files](files.md) | Which forms of CSV are read, and which are refused |
| [desk-commands](desk-commands.md) | Files, and who owns a bond |
| [matching](matching.md) | Matching on terms that either side may leave out, and a new ref for a corrected trade |
| [marks-on-requests](marks-on-requests.md) | An open trade remembers its holds and releases, so that none acts twice and none needs an archive |
| [gateway-refuses-the-unknown](gateway-refuses-the-unknown.md) | A verdict for every element and code; duplicates; holds that wait for no other trade; the gateway's speed |
| [gateway-order](gateway-order.md) | Two rules for the order of a gateway's messages |
| [serve](serve.md) | A JSON service that stores nothing |
| [who-reads](who-reads.md) | Approved relays, and aliases that need no table |
| [forecast](forecast.md) | Why nodes work out a forecast, and not desks |
| [custodians-messages](custodians-messages.md) | Messages for repos, pledges, withdrawals and claims; what the naive ledger found; the gateway's and the TypeScript client's speed |
| [iso20022](iso20022.md) | Which fields to honour, accept or refuse; BICs; and a gateway that can be killed at any point |
| [api-limits](api-limits.md) | One bound on the memory of all calls, and pages of one height |
| [authorisations](authorisations.md) | Proving who signed, after the keys have been replaced |
| [keys](keys.md) | Encrypted key files, the HSM, and keeping the vote key from the ledger node |
| [users](users.md) | Users and four eyes, the ways round a limit, and what they cost |
| [debts-and-four-eyes](debts-and-four-eyes.md) | Who may waive a repo or a claim, and the bound on claims |
| [joint-quorums](joint-quorums.md) | Changing the stake table without a pause |
| [handovers](handovers.md) | Receipts that outlive the table that signed them |
| [integrators](integrators.md) | Fields beside the bytes, BLS without cgo, and OpenAPI |
| [salts](salts.md) | Keeping a published hash from confirming a guess at a trade |
| [console](console.md) | The console and the TypeScript client |
| [typescript-client](typescript-client.md) | The TypeScript client in format 2 |

| Superseded | |
|---|---|
| [wait](wait.md) | Where a transfer's wait went before that, and what shrank it |
| [leads](leads.md) | A leaf uses one uplink, and what else a block costs a validator |
| [leaves](leaves.md) | What a leaf was sent while it still had a ledger |
| [bare-batches](bare-batches.md) | Batches without desks' signatures, from when leaves were sent them |
| [groups](groups.md) | One signature for many instructions, when a desk sends them, and the end of that equation |
| [expiry](expiry.md) | Why an expired instruction leaves its ref unused |
| [ref-window](ref-window.md) | A bound on refs that also bounds a relay's return |

## Bugs

One file for each: who found it, how it showed, its cause, the fix, what that cost, and the test. [bugs](bugs.md) has earlier ones, in a line each.

| Bug | | |
|---|---|---|
| [1](bugs/bug-1-receipts-for-lost-blocks.md) | desks held receipts for blocks that were on no disk | mended |
| [2](bugs/bug-2-closing-block-never-attested.md) | the chain stopped for good on a closing block that could not be attested | mended |
| [3](bugs/bug-3-new-tls-keys.md) | one leaf stopped the chain, by asking for new TLS keys and reading nothing | mended |
| [4](bugs/bug-4-calls-of-a-banned-peer.md) | a banned leaf filled any validator's memory, by calling again | mended |
| [5](bugs/bug-5-wrong-key-in-a-checkpoint.md) | a sound checkpoint was restored with a wrong key | mended |
| [6](bugs/bug-6-vouched-batches.md) | a batch that was vouched for was gone after a restart | mended |
| [7](bugs/bug-7-two-builds-and-a-cut.md) | two builds and a cut of 3 s stopped the chain for good | mended |
| [8](bugs/bug-8-old-disks-forked-the-chain.md) | old disks forked the chain, with no alarm | mended, but for a limit |
| [9](bugs/bug-9-clocks-that-jump.md) | six seconds of fast clocks made every transfer expire for two days | mended, but for a limit |
| [10](bugs/bug-10-archive-loses-blocks.md) | an archive lost blocks that its peers had | mended |
| [11](bugs/bug-11-guide-deletes-archives.md) | the guide to a bad upgrade deleted the archives | mended |
| [12](bugs/bug-12-submit-overwrote-receipts.md) | `submit --receipts` overwrote and truncated receipts | mended |
| [13](bugs/bug-13-lost-journal.md) | a gateway that had lost its journal overwrote unread confirmations | mended |
| [14](bugs/bug-14-files-not-synced.md) | proofs, receipts, drafts and keys were not synced, and `devnet --data` overwrote keys | mended |
| [15](bugs/bug-15-unreadable-sectors.md) | a sector that could not be read was never repaired, or stopped every start | mended |
| [16](bugs/bug-16-failed-sync.md) | after one failed sync, later syncs were worth nothing | mended |
| [17](bugs/bug-17-lost-signatures.md) | damaged signatures in `repaired/` were never noticed | mended |
| [18](bugs/bug-18-ref-log-deleted.md) | a ref log that could not be recomputed was deleted | mended |
| [19](bugs/bug-19-no-archive.md) | no node was an archive by default, and nothing warned of a network that had none | mended |
| [20](bugs/bug-20-suspension-locks-governance.md) | a suspension during a change of operators locked governance for ever | mended |
| [21](bugs/bug-21-report-awaits-a-retired-validator.md) | the bench's report waited for a retired validator | mended |
| [22](bugs/bug-22-returning-nodes-starved.md) | returning nodes lowered their priority, and other work starved them | mended |
| [23](bugs/bug-23-archive-behind.md) | a payment settled twice when the desk's own archive was behind | mended |
| [24](bugs/bug-24-once-drafted.md) | a payment settled twice if its ref was once drafted on that machine | mended |
| [25](bugs/bug-25-true-new-since.md) | a payment settled twice under a true `--new-since` | mended |
| [26](bugs/bug-26-gateway-start.md) | a new gateway started where one relay told it | mended |
| [27](bugs/bug-27-numbers-read-as-octal.md) | `--quantity 0500` settled 320 | mended |
| [28](bugs/bug-28-release-lifts-another-hold.md) | releasing one instruction lifted the hold of another | mended |
| [29](bugs/bug-29-rejected-after-a-step.md) | a trade that had settled was called rejected | mended |
| [30](bugs/bug-30-old-disk-rejects.md) | a node on an old disk rejected a settled payment | mended |
| [31](bugs/bug-31-unknown-of-what-was-verified.md) | the client said `unknown` and `no such member` of things that it had verified | mended |
| [32](bugs/bug-32-ledger-node-knows-it-is-behind.md) | a ledger node that knew it was behind went on answering | mended |
| [33](bugs/bug-33-late-but-settled.md) | the gateway rejected as LATE what had settled | mended |
| [34](bugs/bug-34-repayment-below-the-threshold.md) | an issuer and one operator could take every holder's bonds for nothing | mended |
| [35](bugs/bug-35-priority-loses-its-cash.md) | a trade of top priority lost its cash to a normal one | mended, but for a limit |
| [36](bugs/bug-36-settled-after-its-give-up.md) | a trade settled 32 hours after its give-up time | mended |
| [37](bugs/bug-37-settled-after-its-expiry.md) | an instruction that was first sent after its expiry settled | mended |
| [38](bugs/bug-38-lapsed-instructions-hide-a-match.md) | two sides with the same terms stayed unmatched | mended |
| [39](bugs/bug-39-long-csv-lines-cut-short.md) | a holding of `25,000,000` was read as 25 | mended |
| [40](bugs/bug-40-cosigner-not-shown-an-upgrade.md) | a cosigner was not shown all that an upgrade changes | mended |
| [41](bugs/bug-41-own-client.md) | a gateway took its own member for a client | mended |
| [42](bugs/bug-42-healthy-while-nothing-settles.md) | `/health` said 200 while nothing settled, and the documented container lacked a port | mended |
| [43](bugs/bug-43-typescript-authorisation-and-coupon.md) | TypeScript accepted an authorisation with no signer, and wrote a coupon's receipt that Go refused | mended |
| [44](bugs/bug-44-verify-accepted-unproven-text.md) | `verify` accepted text that was not the proven text, values of the wrong type, and progress on kinds that have none | mended |
| [45](bugs/bug-45-member-0-owns-opening-assets.md) | member 0 could issue any opening bond that had no issuer | mended |
| [46](bugs/bug-46-empty-submissions.md) | a stranger's empty submissions held up all receipts | **open** |
| [47](bugs/bug-47-large-certificates.md) | a stranger's handshakes took 10 GB on the ports for peers | mended |
| [48](bugs/bug-48-unread-answers.md) | a stranger's unread HTTP/2 requests took 9 GB | mended |
| [49](bugs/bug-49-memory-before-a-request.md) | a stranger took 1 GB at the API before any request began | mended |
| [50](bugs/bug-50-a-connection-that-cannot-be-closed.md) | one idle connection kept a node from stopping, coming back or becoming a relay | mended |
| [51](bugs/bug-51-copies-fill-the-watches.md) | copies of an instruction that gets no outcome shut desks out of every relay | mended |
| [52](bugs/bug-52-idle-calls-take-every-place.md) | one member's idle calls stopped every TypeScript desk, and `Await` | mended |
| [53](bugs/bug-53-repeated-candidate.md) | small relays stalled the chain by repeating one candidate | mended |
| [54](bugs/bug-54-made-up-votes.md) | small relays filled the voting loop with made-up votes | mended |
| [55](bugs/bug-55-old-replays-used-a-members-share.md) | one relay shut a member out by replaying its old instructions | mended |
| [56](bugs/bug-56-unknown-keys-starved-checks.md) | batches with an unknown key starved all honest checks | mended |
| [57](bugs/bug-57-restart-loaded-junk.md) | a restart loaded gigabytes of junk, and charged it to honest relays | mended |
| [58](bugs/bug-58-typescript-token-to-any-leaf.md) | the TypeScript client gave a member's token and instructions to any leaf | mended |
| [59](bugs/bug-59-a-bad-address.md) | any validator's bad address kept every observer from starting | mended |
| [60](bugs/bug-60-stopped-gateway.md) | any member could stop another's gateway | mended |
| [61](bugs/bug-61-answer-of-empty-elements.md) | one relay's answer took a desk or an observer to gigabytes | mended |
| [62](bugs/bug-62-observer-grows-in-a-stall.md) | in a stall, one relay grew an observer's memory without end | mended |
| [63](bugs/bug-63-padded-proofs.md) | one relay padded the proofs that others store and serve | mended |
| [64](bugs/bug-64-a-leaked-network-key.md) | a leaked network key took its validator offline after it had been replaced | mended |
| [65](bugs/bug-65-operator-undoes-its-removal.md) | one operator could undo its own removal | mended |
| [66](bugs/bug-66-others-use-up-a-quota.md) | others could use up a member's quota of positions | mended |
| [67](bugs/bug-67-decoy-evidence.md) | a decoy hid the evidence against a validator that signed twice | mended |
| [68](bugs/bug-68-honest-relay-banned.md) | an honest relay was banned for a false transition, or for keys that cancel | mended |
| [69](bugs/bug-69-silent-callers-at-the-link.md) | silent callers at the link's port made a ledger node exit | mended |
| [70](bugs/bug-70-a-relay-fills-the-log.md) | one relay wrote 15 GB a day to every log | mended |
| [71](bugs/bug-71-what-a-revoked-key-could-still-do.md) | a revoked key still read later blocks, and a thief's serial blocked an operator's new key | mended |
| [72](bugs/bug-72-denial-of-service.md) | nine ways to deny service | mended |
| [73](bugs/bug-73-wrong-clocks.md) | with 30% away, wrong clocks on 6% stopped all transfers | mended, but for a limit |
| [74](bugs/bug-74-replays-collapse-the-chain.md) | replays from 29% of stake leave most rows unanswered | mended |
| [75](bugs/bug-75-a-censor-holds-a-member-back.md) | a censor held a member to three transfers a block | mended |
| [76](bugs/bug-76-outlast-canvass.md) | `outlast-canvass` takes over 10 s | mended |
| [77](bugs/bug-77-collapse-on-crowded-machines.md) | mass returns on crowded machines, and too little bandwidth | **open** |
| [78](bugs/bug-78-full-relays.md) | small relays that dropped votes took 12.7 s when the large ones were full | mended |
| [79](bugs/bug-79-rejection-held-back.md) | two liars held back a rejection for ever, and an instruction that grew too old waited 16 s | mended |
| [80](bugs/bug-80-ending-withheld.md) | two liars withheld a trade's ending, and TypeScript drew relays by number | mended |
| [81](bugs/bug-81-history-stops.md) | a history stopped for good where a quiet time turned busy | mended |
| [82](bugs/bug-82-typescript-statement.md) | TypeScript's `statement` never waited, or outlived its signal | mended |
| [83](bugs/bug-83-slow-ledger-nodes.md) | a ledger node that is very slow, or in an endless loop, stops transfers | **open** |
| [84](bugs/bug-84-a-sound-ledger-node-taken-for-hung.md) | a sound ledger node was taken for hung | mended |
| [85](bugs/bug-85-replay-at-start.md) | one power cut or flipped bit made an archive replay the whole chain before it started | mended |
| [86](bugs/bug-86-file-for-each-block.md) | a new archive kept a file for every block | mended |
| [87](bugs/bug-87-record-without-votes.md) | the signing record of a validator that didn't vote grew without end | mended |
| [88](bugs/bug-88-turns-too-short.md) | full blocks, or a change that was never ready, kept other changes from starting | mended |
| [89](bugs/bug-89-after-a-parameter-changes.md) | after a parameter changed, a relay asked for no checkpoint, or an observer could not repair a block | mended |
| [90](bugs/bug-90-new-key-belonged-to-root.md) | `rotate-keys` as root took the validator offline | mended |
| [91](bugs/bug-91-tricks-past-the-sum.md) | a forged ticket on a closing block, and other tricks that take the sum past 10 s | **open** |
| [92](bugs/bug-92-too-few-batches-in-a-block.md) | the genesis allowed a `max_block_batches` that breaks the 10 s | mended |
| [93](bugs/bug-93-no-resuming-by-itself.md) | the chain didn't always resume by itself, or within 5 s | mended, but for a limit |
| [94](bugs/bug-94-false-ready-and-flat-tables.md) | a false Ready stalls the chain, and a flat table is slow to start or can be held up | **open** |
| [95](bugs/bug-95-small-commands.md) | an amendment could not be cosigned offline, mistyped subcommands succeeded, and the guide's observer had the wrong home | mended |
| [96](bugs/bug-96-planned-stops.md) | planned stops were reported as crashes | mended |
| [97](bugs/bug-97-receipts-page-incomplete.md) | the page on receipts was not enough to write a verifier that refuses what ours does | mended |
| [98](bugs/bug-98-no-desk-was-answered.md) | on one run the chain went on, and no desk was answered | mended |
| [99](bugs/bug-99-retired-relay-left-unread.md) | a relay that had just retired was left unread | mended |
| [100](bugs/bug-100-a-lone-validators-nonce.md) | a validator with a quorum of its own reported no final block for up to a minute | mended |
| [101](bugs/bug-101-stale-verdicts-on-replays.md) | relays that disagree about a replay refuse an honest block | mended |
| [102](bugs/bug-102-every-copy-of-an-answer-verified.md) | a returning ledger node verified every copy of an answer | mended |
| [103](bugs/bug-103-receipts-on-a-replaceable-child.md) | a receipt could rest on a block that was then replaced | mended |
| [104](bugs/bug-104-two-tests-shared-a-port.md) | two tests shared a fixed port, so `make test` failed now and then | mended |
| [105](bugs/bug-105-crashed-ledger-nodes-in-an-outage.md) | in an outage, a few ledger nodes that are down stop transfers | mended |
| [106](bugs/bug-106-hopeless-payment-hides-a-circle.md) | a payment that can't be covered hid a circle of payments | mended |
| [107](bugs/bug-107-no-receipt-as-a-permit-changes.md) | a desk got no receipt through an observer whose permit was changing | mended |
| [108](bugs/bug-108-old-blocks-withheld-in-a-stall.md) | in a stall for a lost block, no node gave the blocks and receipts that it had | mended |
| [109](bugs/bug-109-typescript-bursts.md) | a burst of 900 submissions by the TypeScript client waited over 10 s | mended |
| [110](bugs/bug-110-false-bundles-are-read.md) | a relay that poses as a forwarder is read far beyond its lane | mended |
| [111](bugs/bug-111-newcomers-at-a-strangers-address.md) | a stranger keeps out new connections from its own address | **open** |
| [112](bugs/bug-112-a-poll-outvoted-right-clocks.md) | a poll outvoted right clocks, and a day that had ended stayed open | mended |
| [113](bugs/bug-113-many-members-use-up-claims.md) | a censor with several members' keys can use up a batcher's claims | mended |
| [114](bugs/bug-114-busy-member-refused.md) | a busy member's trades were refused on a nearly empty ledger | mended |
| [115](bugs/bug-115-priority-with-both-legs.md) | a trade of top priority that had lacked both legs lost its cash | mended |
| [116](bugs/bug-116-a-part-that-became-cheaper.md) | a part that the buyer could pay for never settled | mended |
| [117](bugs/bug-117-priority-in-a-backlog.md) | priority was ignored when more trades fell due than a cycle takes | mended |
| [118](bugs/bug-118-two-revocations.md) | an agreed trade was cancelled when both sides revoked their keys at once | mended |
| [119](bugs/bug-119-a-circle-after-a-suspension.md) | a circle was not netted once its suspended member was back | mended |
| [120](bugs/bug-120-a-days-last-movements.md) | a statement of a day that had just ended lacked its last movements | mended |
| [121](bugs/bug-121-a-healthy-archive-with-a-gap.md) | an archive said that it was healthy while it lacked its history | mended |
| [122](bugs/bug-122-a-transfer-shares-a-censors-batch.md) | a transfer that shares a batch with a censor's own is owed nothing | mended |
| [123](bugs/bug-123-settled-but-called-refused.md) | a payment that had settled was answered `ref already used` | mended |
| [124](bugs/bug-124-a-repeated-release.md) | a repeated release undid a later hold, on a trade that was older than the gateway | mended |
| [125](bugs/bug-125-a-partial-release.md) | a release of part of a trade released all of it | mended |
| [126](bugs/bug-126-an-own-hold.md) | a member's own hold was reported as the other side's | mended |
| [127](bugs/bug-127-typescript-believed-one-relay.md) | the TypeScript client believed one relay's word, or nobody's | mended |
| [128](bugs/bug-128-messages-out-of-order.md) | a cancellation overtook its instruction in the gateway's inbox | mended |
| [129](bugs/bug-129-too-old-but-settled.md) | a command that was run again after the window said `never was` of a payment that had settled | mended |
| [130](bugs/bug-130-far-apart-clocks-after-a-partition.md) | after a partition, a bare quorum whose clocks are far apart takes up to 8 s to resume | **open** |
| [131](bugs/bug-131-an-old-key-and-a-reused-ref.md) | archives rejected a settled payment, once a new key had used its ref again | mended |
| [132](bugs/bug-132-a-healthy-archive-without-signatures.md) | an archive said that it was healthy while it lacked desks' signatures | mended |
| [133](bugs/bug-133-a-list-of-operators-with-a-dead-key.md) | a waiting list of operators brought in a replaced key, and locked governance | mended |
| [134](bugs/bug-134-a-backup-that-hid-blocks.md) | copying files from a backup restored nothing, and hid the blocks that an archive still had | mended |
| [135](bugs/bug-135-own-node-by-a-name-used-twice.md) | a validator that was added again under its name could not be a desk's own node | mended |
| [136](bugs/bug-136-a-ledger-node-ignored-the-poll.md) | a ledger node went by a clock that a poll had shown to be wrong | mended |
| [137](bugs/bug-137-a-hold-overtaken-by-the-other-side.md) | a hold was overtaken by a later message about the other side of the same trade | mended |
| [138](bugs/bug-138-in-order-went-on.md) | `submit --in-order` went on after a line whose fate was unknown | mended |
| [139](bugs/bug-139-offered-replays-are-read.md) | a proposer reads and checks the replays that it is offered | mended |
| [140](bugs/bug-140-honest-relay-held-to-its-lane.md) | an honest relay stays held to its lane after a short partition | mended |
| [141](bugs/bug-141-a-survey-that-did-not-wait.md) | an observer's survey took a failed call for an answer | mended |
| [142](bugs/bug-142-a-fork-taken-for-a-lie.md) | an observer whose chain had handed over took a fork for a lie | mended |
| [143](bugs/bug-143-refused-for-a-held-back-trade.md) | one seller's backlog made a payment between two other members fail | mended |
| [144](bugs/bug-144-no-candidates-between-sweeps.md) | between sweeps, short trades that fitted into a cycle were not all candidates | mended |
| [145](bugs/bug-145-netting-spends-a-parts-other-leg.md) | netting brought a part of top priority one leg, and spent the other | mended |
| [146](bugs/bug-146-a-stale-price-hides-a-part.md) | a part of top priority waited at a stale price, and lost to a normal trade | mended |
| [147](bugs/bug-147-expired-then-rejected.md) | an instruction that had expired was rejected, once its key had been replaced | mended |
| [148](bugs/bug-148-objections-left-no-poll-for-a-jump.md) | after a stall over a day's end, objections left no poll to bear out a jump | mended |
| [149](bugs/bug-149-a-sellers-backlog-delays-others.md) | a seller's backlog delays its buyer's trades with others | mended |
| [150](bugs/bug-150-no-candidate-loses-its-other-leg.md) | among more short trades than a cycle takes, a DVP with priority can lose its other leg | mended |
| [151](bugs/bug-151-refused-for-want-of-a-backlog.md) | a due trade is refused for want of one that is left in another member's backlog | mended |
| [152](bugs/bug-152-an-ambush-gave-itself-away.md) | the lab's equivocators gave their own fork away | mended |
| [153](bugs/bug-153-twin-behind-a-replaced-key.md) | a draft was called rejected or expired, though its twin had settled | mended |
| [154](bugs/bug-154-twin-behind-a-reused-ref.md) | a twin that had settled was called another instruction, once its ref had been used again | mended |
| [155](bugs/bug-155-backup-amid-a-gap.md) | an archive passed over a backup's blocks if they lay in the middle of its gap | mended |
| [156](bugs/bug-156-a-hold-waited-for-other-trades.md) | a hold waited for every request before it about other trades, and its trade settled meanwhile | mended |
| [157](bugs/bug-157-a-running-client-believed-a-namesake.md) | a client that learned of a shared name while it ran still believed a validator of that name as its own | mended |
| [158](bugs/bug-158-an-uncovered-trade-stayed-due.md) | a trade that nothing could cover stayed due, and a payment between others failed | mended |
| [159](bugs/bug-159-a-parts-claim-keeps-all-the-cash.md) | a part worth 10 kept a buyer's million from its payments | mended |
| [160](bugs/bug-160-a-validator-healthy-without-its-archive.md) | a validator said that it was healthy while its archive lacked blocks | mended |
| [161](bugs/bug-161-another-chains-blocks-in-a-gap.md) | an archive filled its gap with another chain's blocks | mended |
| [162](bugs/bug-162-a-fork-hidden-behind-a-handover.md) | an observer that was behind a handover took a fork for a lie | mended |
| [163](bugs/bug-163-a-late-hold-was-dropped.md) | after an outage the gateway dropped a hold, and sent the release that had waited for it | mended |
| [164](bugs/bug-164-an-early-cancellation-freed-a-trade.md) | a cancellation overtook the other side's instruction, which then matched another trade | mended |
| [165](bugs/bug-165-twin-denied-after-reuse.md) | a twin that had settled was still denied, once its ref had been used again | mended |
| [166](bugs/bug-166-amendment-run-again.md) | an amendment that was run again was called rejected, or was made twice | mended |
| [167](bugs/bug-167-one-line-hides-the-others.md) | one line made `submit` call others unknown, and `--in-order` went on past it | mended |
| [168](bugs/bug-168-twin-listed-as-failed.md) | a statement listed as failed what had settled as a twin | mended |
| [169](bugs/bug-169-too-many-sources-to-search.md) | a backlog can delay a stranger that very many trades would pay, and make its other trades lapse | mended |
| [170](bugs/bug-170-settled-after-its-give-up.md) | a trade that was first sent days after its give-up time settled | mended |
| [171](bugs/bug-171-the-quicker-observer-was-believed.md) | of a desk's two observers, the one that was cut off gave its old positions | mended |
| [172](bugs/bug-172-a-backup-without-signatures-crawled.md) | an archive took a backup's blocks at a crawl if they lacked desks' signatures | mended |
| [173](bugs/bug-173-upgrade-undoes-another.md) | an upgrade could silently undo one that started after it was drafted | mended |
| [174](bugs/bug-174-dead-key-in-the-table.md) | `replace-key` could leave an operator with a dead key in the table | mended |
| [175](bugs/bug-175-hung-up-on-for-the-nodes-slowness.md) | a node hung up on honest callers for its own slowness | mended |
| [176](bugs/bug-176-lanes-ignore-a-relays-speed.md) | replays within their lanes can take all of a slow relay's time | mended |
| [177](bugs/bug-177-a-proposer-passes-on-what-all-have.md) | a proposer that is behind with its checks sends everyone what they have | mended |
| [178](bugs/bug-178-a-restore-put-back-old-settings.md) | the guide's restore put back old settings, and an archive's history was thrown away | mended |
| [179](bugs/bug-179-typescript-open-trades.md) | following open trades took all of the TypeScript client's thread | mended |
| [180](bugs/bug-180-claimed-replays-in-a-stall.md) | claimed replays piled up without limit in a stall | mended |
| [181](bugs/bug-181-a-forged-height-outlived-its-table.md) | a height that a retired table had made up could stay with the Go client | mended |
| [182](bugs/bug-182-an-upgrade-run-again-was-stale.md) | an upgrade that was run again through a node that was behind could undo another | mended |
| [183](bugs/bug-183-an-undone-amendment-was-called-done.md) | a repeated amendment did nothing and succeeded, though a later one had undone it | mended |
| [184](bugs/bug-184-quiet-members-behind-a-file.md) | quiet members waited behind another member's file in the Go client | mended |
| [185](bugs/bug-185-a-large-day-jams.md) | a large day with many priorities jams | mended |
| [186](bugs/bug-186-held-back-for-each-other.md) | held back trades keep each other held back | mended |
| [187](bugs/bug-187-a-due-part-has-no-claim.md) | netting gives a lesser trade what a due trade in parts would have had | mended |
| [188](bugs/bug-188-settled-after-its-give-up.md) | a postponed trade settles after its give-up time | mended |
| [189](bugs/bug-189-no-reserve-behind-retries.md) | a trade that is postponed for a backlog of retries loses its bonds to a lesser one | mended |
| [190](bugs/bug-190-typescript-asks-about-every-open-trade.md) | the TypeScript client is late if it follows many thousands of open trades without a key | mended |
| [191](bugs/bug-191-no-amendment-without-credible-nodes.md) | no amendment was sent unless a third of stake could be reached | mended |
| [192](bugs/bug-192-judged-by-the-epoch-that-it-made.md) | an amendment in force was said to lack signatures | mended |
| [193](bugs/bug-193-retracted-and-made-anew.md) | a second machine made a retracted amendment anew, and called it no new one | mended |
| [194](bugs/bug-194-an-upgrade-that-stood-was-called-undone.md) | an upgrade that stood was called undone | mended |
| [195](bugs/bug-195-the-last-try-blocked-new-keys.md) | the last try of `rotate-keys` could block the remedy for a stolen key | mended |
| [196](bugs/bug-196-an-upgrade-was-refused-as-the-last-started.md) | an upgrade was refused if it was made just as the last one started | mended |
| [197](bugs/bug-197-a-new-ref-was-said-to-be-signed.md) | `--postdate` said of a new ref that it was signed before | mended |
| [198](bugs/bug-198-all-tickets-at-once.md) | when the crowded wait ended, every winner of a ticket proposed at once | mended |
| [199](bugs/bug-199-a-healthy-archive-that-is-a-leaf.md) | an archive that had become a leaf said that it was healthy after a restore | mended |
| [200](bugs/bug-200-a-ban-over-a-block-in-doubt.md) | an archive banned an honest peer over a block that was itself false | mended |
| [201](bugs/bug-201-a-healthy-validator-without-its-remote-archive.md) | a validator was healthy while its archive on another machine was down | mended |
| [202](bugs/bug-202-a-bundles-index-rewritten-short.md) | a read error that passed left a bundle's index short for good | mended |
| [203](bugs/bug-203-a-start-refused-after-a-read-error.md) | a last segment that was unreadable for a while stopped every later start | mended |
| [204](bugs/bug-204-a-replaced-block-came-back.md) | a false block came back when the true copy was damaged | mended |
| [205](bugs/bug-205-a-few-trades-keep-a-backlog-going.md) | a few new trades keep a backlog going | mended |
| [206](bugs/bug-206-a-connection-neither-read-nor-closed.md) | a node stopped reading a connection, and never closed it | mended |
| [207](bugs/bug-207-a-shared-call-gave-old-news.md) | one older open trade made the TypeScript client hear other trades' endings a call late | mended |
| [208](bugs/bug-208-spent-serial-noted.md) | a node that was behind made `--again` unsafe to run again | mended |
| [209](bugs/bug-209-skipped-epoch-number.md) | bug 192 came back whenever an epoch number was skipped | mended |
| [210](bugs/bug-210-new-operator-repeats.md) | a new operator who repeated an old amendment was told that it was no operator | mended |
| [211](bugs/bug-211-draft-of-a-twin.md) | a second machine's draft brings back a retracted amendment | mended |
| [212](bugs/bug-212-junk-raises-every-relays-odds.md) | junk raises every relay's odds, and one round of submissions then overruns the window | mended |
| [213](bugs/bug-213-a-fed-backlog-of-retries.md) | a member that keeps feeding retries holds up a stranger's funded trades | mended |
| [214](bugs/bug-214-held-back-until-it-lapsed.md) | in a backlog, covered trades were held back until they lapsed, with no try | mended |
| [215](bugs/bug-215-a-sound-sector-cut-off.md) | a read error that passed cut sound blocks off a bundle | mended |
| [216](bugs/bug-216-the-spare-index-lost-places.md) | a bundle's spare index lost places | mended |
| [217](bugs/bug-217-a-forged-block-outlived-its-height.md) | the clients kept a block that a retired table had made up | mended |
| [218](bugs/bug-218-a-fork-missed-on-slow-calls.md) | an observer took a fork for a lie if calls were slow | mended |
| [219](bugs/bug-219-a-repair-hid-a-wrong-clock.md) | an archive that was repairing did not report its wrong clock | mended |
| [220](bugs/bug-220-refused-after-a-search-was-cut-short.md) | a trade is refused because the search for its sources was cut short | mended |
| [221](bugs/bug-221-a-held-back-source-among-too-many.md) | a trade with very many sources is refused while one of them is still held back | mended |
| [222](bugs/bug-222-a-genesis-in-the-future.md) | a genesis that was dated in the future put the chain's time ahead | mended |
| [223](bugs/bug-223-typescript-among-silent-relays.md) | with open trades, the TypeScript client was late when many relays were silent | mended |
| [224](bugs/bug-224-a-receipt-replaced-the-log.md) | a receipt for `/dev/stdout` replaced the file that the output went to | mended |
| [225](bugs/bug-225-an-old-rotation-finished-again.md) | an interrupted rotation turned the next one into none | mended |
| [226](bugs/bug-226-a-repeat-judged-by-later-operators.md) | a command that was run again was judged by later operators | mended |
| [227](bugs/bug-227-a-healthy-archive-with-an-unread-backup.md) | a restored archive said that it was healthy before it had read its backup | mended |
| [228](bugs/bug-228-the-only-address-had-gone.md) | after a lost disk, a validator knew only the address of one that had gone | **open** |
| [229](bugs/bug-229-rotate-keys-without-the-founders.md) | `rotate-keys` found no node once the founders had gone | mended |
| [230](bugs/bug-230-amending-behind-a-waiting-list.md) | the commands can't amend the table behind a waiting list of other operators | mended |
| [231](bugs/bug-231-typescript-shared-call-in-an-outage.md) | in an outage, the TypeScript client's shared calls can make an ending late | mended |
| [232](bugs/bug-232-giving-way-to-a-held-back-trade.md) | fed retries hold up a funded dated trade for far more than 64 cycles | mended |
| [233](bugs/bug-233-held-back-to-a-wrong-ending.md) | a trade that is held back for a hopeless one lapses, or has another refused | mended |
| [234](bugs/bug-234-joining-by-every-founder.md) | a newcomer that joined by every founder trusted them all, and asked them slowly | mended |
| [235](bugs/bug-235-no-archive-at-the-start.md) | a founder that was set up just at the chain's start was no archive | mended |
| [236](bugs/bug-236-a-rotation-sent-without-its-keys.md) | a rotation was sent again though its new keys were gone | mended |
| [237](bugs/bug-237-told-to-keep-a-retired-key.md) | a home from a backup had `rotate-keys` name a retired key as the one to keep | mended |
| [238](bugs/bug-238-more-repeats-judged-by-later-operators.md) | some repeats are still judged by later operators | mended |
| [239](bugs/bug-239-the-trials-missed-bans.md) | the fault trials didn't see the bans that ledger nodes made | mended |
| [240](bugs/bug-240-typescript-stays-with-small-relays.md) | after large relays restarted, the TypeScript client stayed with the small ones | mended |
| [241](bugs/bug-241-a-draft-was-added-to.md) | a draft that was given as `/dev/fd/3` was added to, and so spoilt | mended |
| [242](bugs/bug-242-an-old-move-finished-again.md) | a home from a backup had `rotate-keys` say that a replaced address was in force | mended |
| [243](bugs/bug-243-typescript-stays-with-an-old-third.md) | the TypeScript client stayed with relays that had had a third of stake | mended |
| [244](bugs/bug-244-slow-anchors-at-full-size.md) | on 2,000 simulated validators, the chain collapsed when the largest 100 were lost | **open** |
| [245](bugs/bug-245-seals-kept-from-captured-leaves.md) | nothing becomes final while attackers carry some leaves' votes, and keep back the seals | mended |
| [246](bugs/bug-246-lapsed-between-two-turns.md) | a postponed trade lapses though its cash came in time | mended |
| [265](bugs/bug-265-multipath-tcp.md) | a listener's sockets ignored their options | mended |
| [269](bugs/bug-269-a-late-ending.md) | one matched trade ended 10.5 s after its give-up time | closed, not seen again |
| [272](bugs/bug-272-a-stall-and-a-slow-clock.md) | after a stall, a quorum that needs a slow clock keeps transfers waiting | **open** |
| [273](bugs/bug-273-a-bare-quorum-and-a-real-desk.md) | a bare quorum with far-apart clocks takes up to 18 s to answer a real desk | mended |
| [274](bugs/bug-274-repeated-requests.md) | repeated releases lifted a later hold; a gateway without its state applies a repeated hold | mended |
| [275](bugs/bug-275-after-a-migration.md) | after a migration, an archive without the old history was healthy, and a lost disk could get a fresh signing record | mended |
| [276](bugs/bug-276-a-hold-behind-a-release.md) | a hold waits behind its trade's release, which needs an archive | mended |
| [277](bugs/bug-277-a-night-delays-immediate-transfers.md) | on small machines, a night delays immediate transfers | mended |
| [278](bugs/bug-278-a-revocation-run-again.md) | a revocation that was run again gave no receipt | mended |
| [279](bugs/bug-279-retry-missed-its-ending.md) | a retry of a trade was never answered | mended |
| [280](bugs/bug-280-no-whole-checkpoint.md) | a new relay could restart at height 0 | mended |
| [281](bugs/bug-281-replicated-by-another-batch.md) | a restarted relay could wrongly say that a submission was replicated | mended |
| [282](bugs/bug-282-link-to-a-ref-taken-first.md) | a link binds to a ref that a colleague has taken first | mended |
| [283](bugs/bug-283-books-starve-checkpoints.md) | very short days leave no checkpoint saved | mended |
| [284](bugs/bug-284-a-hostile-night.md) | one member's spare room delayed a stranger's funded trade at midnight | mended |
| [285](bugs/bug-285-dropped-without-a-second-reading.md) | a returning archive drops blocks without reading their volumes again | mended |
| [286](bugs/bug-286-some-members-wait-after-empty-returns.md) | some members wait after archives fail or return | **open** |
| [287](bugs/bug-287-netting-waits-for-a-hostile-night.md) | a trade that needs netting waits for one member's hostile night | **open** |
| [288](bugs/bug-288-held-back-for-an-empty-claim.md) | netting held a whole window back for a claim that could not settle | mended |
| [289](bugs/bug-289-a-held-trades-claim-lapses.md) | a limited user's hold of a trade lets its firm's claim lapse | mended |
| [290](bugs/bug-290-slow-disk-taken-for-a-hang.md) | a ledger node on the bench's slow disk was taken for hung | mended |
| [291](bugs/bug-291-relays-lack-one-receipt.md) | two simulated relays never gave one receipt | mended |
| [292](bugs/bug-292-closing-leg-in-a-statement.md) | a statement gave a closing leg the opening leg's direction and date | mended |
| [293](bugs/bug-293-old-key-changed-the-bucket.md) | a node with a bucket's old key removed and replaced what was under the new one | mended |
| [294](bugs/bug-294-predecessor-kept-the-lock.md) | a restarted ledger node found its directory locked | mended |
| [298](bugs/bug-298-late-in-a-one-way-cut.md) | a few transfers are late as a one-way cut begins | **open** |
| [299](bugs/bug-299-censored-until-it-expired.md) | under censorship, a trade's first receipt can be late | **open** |
| [300](bugs/bug-300-late-in-the-deep-books-audit.md) | the audit found late receipts in a deep book | **open** |
| [401](bugs/bug-401-search-dropped-a-live-side.md) | in a backlog, a restarted node matched what its peers did not | mended |
| [402](bugs/bug-402-debts-wrapped.md) | one member's debts crashed every ledger node | mended |
| [403](bugs/bug-403-cancelled-links-piled-up.md) | links and cancellations stopped the network | mended |
| [404](bugs/bug-404-last-calls-took-memory.md) | last calls held up every transfer | mended |
| [405](bugs/bug-405-unpaid-coupons-in-last-calls.md) | unpaid coupons put the clock behind | mended |
| [406](bugs/bug-406-repo-ended-by-a-freeze.md) | a repo vanished while its bond was being repaid | mended |
| [407](bugs/bug-407-debts-ended-by-a-suspension.md) | a passing suspension ended debts | mended |
| [408](bugs/bug-408-debts-ended-by-a-quota.md) | a borrower could end its own closing leg | mended |
| [409](bugs/bug-409-debt-ended-by-a-link.md) | a failed link ended a custodian's repo | mended |
| [410](bugs/bug-410-fifth-claim-lost.md) | a held repo lost its fifth coupon | mended |
| [411](bugs/bug-411-undated-coupon-raised-no-claims.md) | a coupon without a record date raised no claims | mended |
| [412](bugs/bug-412-cancel-passed-for-a-linked-trade.md) | a request to cancel let a linked trade settle alone | mended |
| [413](bugs/bug-413-one-way-link.md) | a trade settles before a link to it arrives | a rule |
| [414](bugs/bug-414-rest-past-the-cut-off.md) | covered trades rested past their cut-off | mended |
| [415](bugs/bug-415-backlog-changed-endings.md) | a backlog changes endings | a rule |
| [416](bugs/bug-416-late-terms-locked-a-bond.md) | an issuer alone could lock up a bond | mended |
| [417](bugs/bug-417-claims-filled-a-share.md) | coupons used up another member's share | mended |
| [418](bugs/bug-418-funded-trades-waited.md) | funded trades waited for a stranger's backlog | mended |
| [419](bugs/bug-419-short-bundle-undid-a-trade.md) | a migration undid a confirmed trade | mended |
| [420](bugs/bug-420-old-backup-voted-twice.md) | a backup from before the migration got a fresh signing record | mended |
| [421](bugs/bug-421-migration-took-heights-back.md) | a migration lowered the final height | mended |
| [422](bugs/bug-422-given-up-history-counted-as-empty.md) | after `--refs-since`, the history that was given up counted as empty | mended |
| [423](bugs/bug-423-migration-dropped-an-amendment.md) | a migration dropped an accepted change of stakes | mended |
| [424](bugs/bug-424-no-way-back-from-a-refused-bundle.md) | homes that were converted had no way back when another refused the bundle | mended |
| [425](bugs/bug-425-restart-pruned-spared-blocks.md) | after a restart, relays pruned blocks that the archive had yet to fetch | mended |
| [426](bugs/bug-426-healthy-before-the-bucket-was-mended.md) | an archive was `healthy` before its bucket was mended, and a restart deleted the only copy | mended |
| [427](bugs/bug-427-keys-only-backup-spoilt.md) | nothing noticed a lost or stale `key.age` | mended |
| [428](bugs/bug-428-key-files-cut-short.md) | the 46th rotation left a node that would not start | mended |
| [429](bugs/bug-429-old-key-deleted-sound-objects.md) | after a rotation, an archive with the old key deleted and overwrote sound objects | mended |
| [430](bugs/bug-430-damaged-settings-stopped-a-bucket.md) | one bit in `settings` made a sound bucket useless | mended |
| [431](bugs/bug-431-bucket-check-missed-losses.md) | `bucket check` passed with volumes, books or the old history gone | mended |
| [432](bugs/bug-432-healthy-without-its-history.md) | an archive was `healthy` without its history | mended |
| [433](bugs/bug-433-store-ignored-ranges.md) | a store that ignores `Range` served no history | mended |
| [434](bugs/bug-434-files-were-no-part-of-the-history.md) | old books, and the history from before a migration, were not handed on, restored, checked or counted | mended |
| [435](bugs/bug-435-old-gap-stopped-the-ref-index.md) | one old gap stopped an archive from indexing any later ref | mended |
| [436](bugs/bug-436-silent-validator.md) | the ledger node of a hung validator stayed healthy | mended |
| [437](bugs/bug-437-observer-answers-while-behind.md) | an observer that knew it was behind called a confirmed transfer unknown | mended |
| [438](bugs/bug-438-unopenable-segment.md) | an archive that could not open a segment stayed `healthy`, and then could not start | mended |
| [439](bugs/bug-439-damaged-ref-index-ended-the-node.md) | a flipped bit in the index of refs ended the ledger node | mended |
| [440](bugs/bug-440-observer-misses-a-fork.md) | one slow call made an observer miss a fork | mended |
| [441](bugs/bug-441-way-back-from-a-fork.md) | the way back from a fork failed | mended |
| [442](bugs/bug-442-after-a-fork-settlements-were-omitted.md) | after a fork, `export --since` omitted settlements | mended |
| [443](bugs/bug-443-afresh-after-a-bad-upgrade.md) | after the second way back from a bad upgrade, a fresh ledger never started | mended |
| [444](bugs/bug-444-silent-store.md) | a dead connection cut an archive off from its store, and three commands hung | mended |
| [445](bugs/bug-445-repaired-never-pruned.md) | a running relay never pruned `repaired/` | mended |
| [446](bugs/bug-446-observer-crawled-through-damage.md) | an observer crawled through damage at one height a second | mended |
| [447](bugs/bug-447-metric-height-fell.md) | the metric of the final height fell to 0 after a lost disk | mended |
| [448](bugs/bug-448-a-release-overtakes-a-link.md) | a release overtakes a link | mended |
| [449](bugs/bug-449-requests-about-linked-trades-are-overtaken.md) | requests about linked trades are overtaken | mended |
| [450](bugs/bug-450-a-hold-waits-for-another-trade.md) | a hold waits for another trade | mended |
| [451](bugs/bug-451-queries-delay-a-hold.md) | queries delay a hold | mended |
| [452](bugs/bug-452-a-hold-is-never-sent.md) | a hold is never sent | mended |
| [453](bugs/bug-453-an-open-trade-is-denied-after-a-replay.md) | an open trade is denied after a replay | mended |
| [454](bugs/bug-454-good-instructions-are-rejected.md) | good instructions are rejected | mended |
| [455](bugs/bug-455-true-requests-are-called-contradictory.md) | true requests are called contradictory | mended |
| [456](bugs/bug-456-a-pledge-goes-to-the-wrong-member.md) | a pledge goes to the wrong member | mended |
| [457](bugs/bug-457-a-ref-is-trimmed.md) | a ref is trimmed | mended |
| [458](bugs/bug-458-cash-leaves-another-account.md) | cash leaves another account | mended |
| [459](bugs/bug-459-a-fixed-trade-is-cancelled-by-its-other-side.md) | a fixed trade is cancelled by its other side | mended |
| [460](bugs/bug-460-cash-is-in-no-statement.md) | cash is in no statement | mended |
| [461](bugs/bug-461-settlements-are-confirmed-twice.md) | settlements are confirmed twice | mended |
| [462](bugs/bug-462-cosigned-trades-and-allegements-are-left-out.md) | cosigned trades and allegements are left out | mended |
| [463](bugs/bug-463-replies-say-what-is-not-so.md) | replies say what is not so | mended |
| [464](bugs/bug-464-a-denied-release-blocks-the-true-one.md) | a denied release blocks the true one | mended |
| [465](bugs/bug-465-an-absent-hsm-stops-the-gateway.md) | an absent HSM stops the gateway | mended |
| [466](bugs/bug-466-a-gateway-goes-by-the-founding-calendar.md) | a gateway goes by the founding calendar | mended |
| [467](bugs/bug-467-statements-lack-a-proof-or-are-late.md) | statements lack a proof or are late | mended |
| [468](bugs/bug-468-an-amount-ends-in-a-zero.md) | an amount ends in a zero | mended |
| [469](bugs/bug-469-edited-statement-verifies.md) | anyone could edit a day's statement | mended |
| [470](bugs/bug-470-retired-table-postdates.md) | a retired table could vouch for later dates | mended |
| [471](bugs/bug-471-approval-outlives-its-draft.md) | an approval outlived its draft | mended |
| [472](bugs/bug-472-operators-locked-out.md) | the operators could be locked out for good | mended |
| [473](bugs/bug-473-operator-only-replaces-nothing.md) | `replace-key --operator-only` succeeded without replacing anything | mended |
| [474](bugs/bug-474-void-stops-nothing.md) | `void` did not turn down what awaited approval | mended |
| [475](bugs/bug-475-user-passes-its-limits.md) | a user passed its limits by a claim, and by a closing leg | mended |
| [476](bugs/bug-476-observer-outlasts-its-right.md) | an observer outlasted its permit, and a ban | mended |
| [477](bugs/bug-477-redirection-followed.md) | desks and observers followed redirections | mended |
| [478](bugs/bug-478-three-leaks.md) | three leaks of what only a member may know | mended |
| [479](bugs/bug-479-unsafe-defaults.md) | `keygen` wrote a plain key unasked, and `init` took a key that had voted | mended |
| [480](bugs/bug-480-cosign-counts-worthless-signatures.md) | `cosign` counted worthless signatures | mended |
| [481](bugs/bug-481-unready-keys-block-others.md) | keys that were not ready blocked all others | mended |
| [482](bugs/bug-482-new-passphrase-never-read.md) | a running node never read a new passphrase | mended |
| [483](bugs/bug-483-specification-refuses-true-files.md) | a verifier that followed the specification refused true files, and TypeScript's overflowed its stack | mended |
| [484](bugs/bug-484-false-in-a-file-was-dropped.md) | a CSV file's `false` was dropped | mended |
| [485](bugs/bug-485-t-plus-2-a-day-early.md) | `T+2` fell due a day early | mended |
| [486](bugs/bug-486-stake-cut-at-its-comma.md) | a stake of `2,600` was set to 2 | mended |
| [487](bugs/bug-487-receipt-replaced-a-key.md) | `--receipt` replaced a key file | mended |
| [488](bugs/bug-488-settled-trade-shown-open.md) | a limited user was told that its settled trade was open | mended |
| [489](bugs/bug-489-limited-user-panicked.md) | the Go client panicked for a limited user | mended |
| [490](bugs/bug-490-short-answers-with-status-0.md) | answers were short or empty, with status 0 | mended |
| [491](bugs/bug-491-limited-users-refs-stuck.md) | a limited user's refs got stuck | mended |
| [492](bugs/bug-492-submit-hid-a-settled-part.md) | `submit` said "did not settle" of a trade that mostly did | mended |
| [493](bugs/bug-493-wrong-figures-of-open-trades.md) | a rate was shown as a sum, and a buyer too little to fund | mended |
| [494](bugs/bug-494-wrong-firm-blamed.md) | statements blamed the wrong firm | mended |
| [495](bugs/bug-495-console-showed-the-wrong-leg.md) | the console showed the wrong leg, and old answers | mended |
| [496](bugs/bug-496-receipts-doubled.md) | `submit --receipts` doubled every receipt | mended |
| [497](bugs/bug-497-exit-statuses-misled.md) | exit statuses misled | mended |
| [498](bugs/bug-498-client-gave-up-on-sound-relays.md) | a Go client gave up on sound relays for good | mended |
| [499](bugs/bug-499-typescript-disagreed.md) | TypeScript gave the old cut-off, and an odd `APPROVE` stopped a feed | mended |
| [500](bugs/bug-500-repeats-failed.md) | the same command, run again, failed | mended |
| [501](bugs/bug-501-drafts-dead-from-the-start.md) | drafts were dead from the start | mended |
| [502](bugs/bug-502-feed-ended-with-its-token.md) | a feed ended with its token, and one slip got a whole envelope rejected | mended |
| [503](bugs/bug-503-account-names-as-formulas.md) | account names were written as formulas | mended |
| [504](bugs/bug-504-ordinary-input-refused.md) | a profile broke `status`, and ordinary files were refused | mended |
| [505](bugs/bug-505-made-up-ref-needs-an-archive.md) | a made-up ref can need an archive | **open** |
| [506](bugs/bug-506-console-hid-a-stall.md) | the console hid a stall on most pages | mended |
| [507](bugs/bug-507-held-envelopes-filled-every-relay.md) | one member's held-back envelopes filled every relay | mended |
| [508](bugs/bug-508-staggered-deadlines-all-expired.md) | funded transfers with staggered deadlines all expired | mended |
| [509](bugs/bug-509-suspended-members-cancellations-dropped.md) | a suspended member's cancellations were dropped in silence | mended |
| [510](bugs/bug-510-lanes-shut-or-starved.md) | one request shut the bulk lanes, and a large envelope starved | mended |
| [511](bugs/bug-511-one-file-on-narrow-links.md) | on narrow links, one member's file delays every other | mended |
| [512](bugs/bug-512-weights-hardly-counted.md) | a member's weight hardly counts | mended |
| [513](bugs/bug-513-standbys-never-link.md) | standbys that had taken over never linked to each other | mended |
| [514](bugs/bug-514-takeover-strands-blocks.md) | a takeover stranded the newest blocks, or never came | mended |
| [515](bugs/bug-515-standby-saves-no-checkpoint.md) | a standby never finished a large checkpoint | mended |
| [516](bugs/bug-516-relink-takes-4-gib.md) | a remote ledger node took 4 GiB when its validator linked again | mended |
| [517](bugs/bug-517-version-without-ledger-nodes.md) | a version started though remote ledger nodes could not run it | mended |
| [518](bugs/bug-518-lost-disk-in-an-outage.md) | one lost disk in an outage stops the chain | **open** |
| [519](bugs/bug-519-silent-links.md) | silent links are not dialled again | mended |
| [520](bugs/bug-520-straggler-had-caught-up.md) | a validator that had caught up was judged a straggler | mended |
| [521](bugs/bug-521-tests-on-busy-cores.md) | three tests failed on busy cores | mended |
| [522](bugs/bug-522-loosened-tests.md) | tests were loosened | **open** |
| [523](bugs/bug-523-judges-excuse-too-much.md) | the judges excuse too much | **open** |
| [524](bugs/bug-524-documents-contradict.md) | the documents contradict each other | **open** |
| [525](bugs/bug-525-pause-with-a-deep-book.md) | the chain paused with a deep book; gone on four nodes, and not tried again on 36 | **open** |
| [526](bugs/bug-526-stake-for-another-newcomer.md) | a retraction gave a stake to another validator | mended |
| [527](bugs/bug-527-no-start-after-migrating-a-grown-table.md) | no node started after a migration, if a validator had ever been added | mended |
| [528](bugs/bug-528-successor-healthy-too-soon.md) | an archive's successor was `healthy` before it had fetched the history | mended |
| [529](bugs/bug-529-a-mistyped-claim-wedges-the-gateway.md) | a mistyped claim wedges the gateway | mended |
| [530](bugs/bug-530-what-has-moved-is-said-not-to-have-settled.md) | what has moved is said not to have settled | mended |
| [531](bugs/bug-531-void-of-an-opened-repo.md) | `void` gave status 0 for a repo that had opened | mended |
| [532](bugs/bug-532-cut-off-ledger-node-stays-active.md) | a standby never replaced a ledger node that was cut off from its peers | mended |
| [533](bugs/bug-533-migration-dropped-the-founders-addresses.md) | a migration dropped the founders' addresses | mended |
| [534](bugs/bug-534-rotate-keys-failed-after-a-migration.md) | `rotate-keys` failed after a migration | mended |
| [535](bugs/bug-535-same-addresses-use-up-rotations.md) | `rotate-keys --keep-keys`, run again, used up rotations | mended |
| [536](bugs/bug-536-migration-readmitted-the-retired.md) | a migration readmitted a retired validator | mended |
| [537](bugs/bug-537-dead-sides-slowed-a-block.md) | one member's overdue sides made a block take 12 s | mended |
| [538](bugs/bug-538-a-message-of-many-requests-is-never-answered.md) | a message of many requests is never answered | mended |
| [539](bugs/bug-539-retired-books-in-a-later-statement.md) | a retired table's false books verified in a later day's statement | mended |
| [540](bugs/bug-540-terms-changed-after-the-call.md) | the clients signed terms that were changed after the call | mended |
| [541](bugs/bug-541-a-trade-named-nonref-cant-be-stopped.md) | a trade named NONREF can't be stopped | mended |
| [542](bugs/bug-542-an-empty-founding-account-is-denied.md) | an empty founding account is denied | mended |
| [543](bugs/bug-543-only-the-first-request-is-rejected.md) | only the first request is rejected | mended |
| [544](bugs/bug-544-unreadable-volume-stopped-the-scrub.md) | one unreadable volume stopped the scrub, and `/health` stayed 200 | mended |
| [545](bugs/bug-545-two-lost-volumes-hid-sound-ones.md) | an archive stayed `repairing` after two neighbouring volumes had come back | mended |
| [546](bugs/bug-546-bucket-commands-on-a-ledger-machine.md) | on a ledger node's own machine, the bucket's commands failed after a change of the table | mended |
| [547](bugs/bug-547-revoked-user-ended-a-repo.md) | revoking a user ended a custodian's repo | mended |
| [548](bugs/bug-548-late-cancel-hit-the-closing-leg.md) | late cancellations made a repo a sale | mended |
| [549](bugs/bug-549-stall-left-a-coupon-unpaid.md) | a stall made a trade that a coupon covered miss its cut-off | mended |
| [550](bugs/bug-550-covered-trade-lapsed-in-a-stall.md) | after a stall, trades lapsed though their cover came in time | mended |
| [551](bugs/bug-551-transfers-waited-after-a-cut.md) | transfers waited up to 19.6 s after a cut had healed | mended |
| [552](bugs/bug-552-books-dropped-unread.md) | an archive dropped a day's books though the bucket's copy was damaged | mended |
| [553](bugs/bug-553-flicker-over-budget.md) | a validator verifies a few signatures more than its budget | mended |
| [554](bugs/bug-554-survey-blames-the-relay.md) | the simulator's survey can put a wait down to the wrong node | mended |
| [555](bugs/bug-555-restore-key-again.md) | `restore-key`, run again, asked for a replaced key | mended |
| [556](bugs/bug-556-cosigners-void.md) | a cosigner's `void` succeeds for a draft or a settled trade of another's | mended |
| [557](bugs/bug-557-a-cancellation-and-a-later-side-wait-for-each-other.md) | a cancellation and a later side wait for each other | mended |
| [558](bugs/bug-558-a-fixed-trade-is-cancelled-in-a-backlog.md) | a fixed trade is cancelled in a backlog | mended |
| [559](bugs/bug-559-a-backup-is-copied-over-a-gateway.md) | a backup is copied over a gateway | mended |
| [560](bugs/bug-560-a-replay-blames-the-ledger-for-a-cancellation.md) | a replay blames the ledger for a cancellation | mended |
| [561](bugs/bug-561-a-hold-waits-behind-a-repeat.md) | a hold waits behind a repeat | mended |
| [562](bugs/bug-562-linked-pairs-are-slow.md) | linked pairs are slow | mended |
| [563](bugs/bug-563-gateway-reported-given-up-days.md) | after `--refs-since`, a gateway wrote false statements | mended |
| [564](bugs/bug-564-carried-trade-could-settle-twice.md) | after `--refs-since`, an open trade's ref was in no history | mended |
| [565](bugs/bug-565-volunteer-archive-not-awaited.md) | after a restart, relays didn't wait for an archive that had volunteered | mended |
| [566](bugs/bug-566-a-cancellation-frees-a-linked-trade.md) | a cancellation frees a linked trade | mended |
| [568](bugs/bug-568-false-dropped-for-a-payout.md) | a file's `wait` false was dropped for a payout | mended |
| [569](bugs/bug-569-stale-answers-on-waking.md) | a node that had just woken called a confirmed transfer unknown | mended |
| [570](bugs/bug-570-release-passed-a-limit.md) | releasing a trade paid its claims past a user's limits | mended |
| [571](bugs/bug-571-holder-blocked-coupons.md) | any holder could block coupons without a record date | mended |
| [572](bugs/bug-572-in-order-overtook.md) | in a backlog, a file's lines lost their order | mended |
| [573](bugs/bug-573-backlog-refused-payments.md) | a backlog had covered payments refused | mended |
| [574](bugs/bug-574-late-archive-claimed-too-little.md) | an archive that came back late made relays prune the only copies | mended |
| [575](bugs/bug-575-forged-block-was-replaced.md) | a trial's judge took a replaced block for the forged one | mended |
| [576](bugs/bug-576-a-cancellation-passes-a-linked-release.md) | a cancellation passes a linked release | mended |
| [577](bugs/bug-577-a-cancellation-waits-for-a-stuck-partner.md) | a cancellation waits for a stuck partner | mended |
| [578](bugs/bug-578-cancelled-before-the-opening-is-final.md) | cancellations that are signed before a repo's opening is final make it a sale | mended |
| [579](bugs/bug-579-early-release-pays-a-claim.md) | a limited user's early release of a sale makes its claim pay | mended |
| [580](bugs/bug-580-stall-lapses-a-covered-circle.md) | a stall lapses a coupon or a circle that was covered in time | mended |
| [581](bugs/bug-581-version-without-a-standby.md) | a version starts though a standby that is down has the old build | mended |
| [582](bugs/bug-582-repeat-takes-any-receipt.md) | a repeated request took any receipt for its target's | mended |
| [583](bugs/bug-583-file-again-after-a-holiday.md) | a file that is run again after a holiday leaves a side unmatched | mended |
| [584](bugs/bug-584-hold-waits-for-a-fixed-trade.md) | a hold waits for an unrelated instruction | mended |
| [585](bugs/bug-585-transfer-takes-cover.md) | a transfer takes a due trade's cover in a backlog | mended |
| [586](bugs/bug-586-cancellation-passes-through-afte.md) | a cancellation passes a release through an AFTE link | mended |
| [587](bugs/bug-587-cosigners-own-ref.md) | a cosigner's request is answered for its own ref | mended |
| [588](bugs/bug-588-bucket-tests-measured-the-machine.md) | two tests of buckets depended on the machine's speed | mended |
| [589](bugs/bug-589-unreadable-was-taken-for-damaged.md) | two 500s from the store made a node delete a sound checkpoint | mended |
| [590](bugs/bug-590-no-checkpoint-after-an-import.md) | an archive that had skipped to a checkpoint gave its bucket none | mended |
| [591](bugs/bug-591-health-ignored-histories.md) | an archive with holes in its members' histories was `healthy` | mended |
| [592](bugs/bug-592-bucket-read-again-and-again.md) | an archive read its whole bucket again at each volume that it took over | mended |
| [593](bugs/bug-593-another-chains-signing-record.md) | a validator took another chain's signing record for its own | mended |
| [594](bugs/bug-594-members-fill-a-relay-together.md) | several members together could fill a relay's memory | mended |
| [595](bugs/bug-595-a-broken-read-looks-like-a-fork.md) | a gateway takes a broken read for a fork | mended |
| [596](bugs/bug-596-cash-statement-of-given-up-history.md) | a `camt.053` covers history that was given up | mended |
| [597](bugs/bug-597-lost-repaired-blocks-went-unnoticed.md) | an archive that had lost `repaired/` was `healthy` | mended |
| [598](bugs/bug-598-links-slowed-a-block.md) | one member's links or contests made a block take many seconds | mended |
| [599](bugs/bug-599-repos-took-spare-room-all-day.md) | repos took spare room at any time of day | mended |
| [600](bugs/bug-600-a-thousand-times-too-much.md) | `submit` pays a thousand times too much | mended |
| [601](bugs/bug-601-typescript-drops-a-schedule.md) | TypeScript drops a date or a hold | mended |
| [602](bugs/bug-602-one-relay-hides-outcomes.md) | one relay hides outcomes from a user's key in TypeScript | mended |
| [603](bugs/bug-603-feed-after-refs-since.md) | TypeScript's feed omits settlements after `--refs-since` | mended |
| [604](bugs/bug-604-swept-sweep-did-not-settle.md) | a sweep that moved cash and was cancelled "did not settle" | mended |
| [605](bugs/bug-605-reader-never-learns-ref-used.md) | TypeScript with `readers` never reports a used ref | mended |
| [606](bugs/bug-606-feed-ends-early.md) | TypeScript's feed ends early on one relay's word | mended |
| [607](bugs/bug-607-old-key-gets-no-receipt.md) | after a change of the table, an old key's repeat stays undecided | mended |
| [608](bugs/bug-608-console-denies-a-claim.md) | the console denies a claim that the member has paid | mended |
| [609](bugs/bug-609-stranger-shuts-the-desk-page.md) | any member can shut another's Desk page | mended |
| [610](bugs/bug-610-console-statement-has-no-warning.md) | the console gives no warning for a retired table's statement | mended |
| [611](bugs/bug-611-test-took-another-child.md) | a test took a short-lived child for the ledger node | mended |
| [612](bugs/bug-612-restart-undid-a-takeover.md) | a validator's restart undid a takeover for good | mended |
| [613](bugs/bug-613-standby-behind-a-hung-twin.md) | a standby that was behind never replaced a hung twin | mended |
| [614](bugs/bug-614-slow-takeover-after-a-stall.md) | after a stall, a takeover took over 100 s | mended |
| [615](bugs/bug-615-standbys-without-first-machines.md) | standbys never linked while their first machines stayed down | mended |
| [616](bugs/bug-616-takeover-after-a-silent-cut.md) | a takeover after a silent cut took 18 s | mended |
| [617](bugs/bug-617-modify-ended-a-matched-trade.md) | one side ended a matched trade by changing it during a suspension | mended |
| [618](bugs/bug-618-pruned-relay-refused-every-bundle.md) | after a quiet time, a relay refused every true bundle | mended |
| [619](bugs/bug-619-rival-handover-learnt-again.md) | the way back from a fork stalled if operators took it one after another | mended |
| [620](bugs/bug-620-init-took-a-rotated-key.md) | `init` took a key that had voted, after a rotation or a migration | mended |
| [621](bugs/bug-621-settled-in-kept-history-paid-twice.md) | after `--refs-since`, a payment that had settled in the kept history could pay twice | mended |
| [622](bugs/bug-622-retired-remote-archive.md) | a retired archive on another machine handed on nothing | mended |
| [623](bugs/bug-623-damaged-opening-not-named.md) | a damaged `opening.state` was not named | mended |
| [624](bugs/bug-624-buckets-out-of-reach.md) | a locked bucket, or any over HTTPS from the container, could not be used | mended |
| [625](bugs/bug-625-each-key-tries-a-wrong-pin.md) | each key of one HSM token tries a wrong PIN again | mended |
| [626](bugs/bug-626-restart-drops-statements.md) | a restart drops a day's statements | mended |
| [627](bugs/bug-627-stand-in-holds-agreed-trades.md) | a waiting cancellation holds an agreed trade | mended |
| [628](bugs/bug-628-closing-cancellation-jams.md) | a closing leg's cancellation jams in version 2 | mended |
| [629](bugs/bug-629-advised-amount-rejected.md) | a cancellation with the advised amount is rejected | mended |
| [630](bugs/bug-630-request-renewed-twice.md) | a request that was renewed twice is called a repeat | mended |
| [631](bugs/bug-631-a-starting-ledger-node-cleared-4-gib.md) | a ledger node could clear 4 GiB as it started | mended |
| [632](bugs/bug-632-repayment-overtook-a-cancellation.md) | a repayment overtook the cancellation of the one before it | mended |
| [633](bugs/bug-633-a-pruned-ref-failed-its-batch.md) | one old ref failed the others of its batch | mended |
| [634](bugs/bug-634-voided-amendment-seemed-undecided.md) | an amendment under a voided ref seemed undecided | mended |
| [635](bugs/bug-635-half-silent-connections-of-a-client.md) | a client waited 30 s on connections that lost only what it sent | mended |
| [636](bugs/bug-636-empty-own-node.md) | an empty `--own-node` meant the relays | mended |
| [637](bugs/bug-637-standbys-beside-cut-off-twins.md) | standbys that need each other never link beside cut-off twins | mended |
| [638](bugs/bug-638-turns-out-of-order.md) | later instructions changed the endings of those that waited | mended |
| [639](bugs/bug-639-after-an-obstacle.md) | after an obstacle, a trade lost its priority or missed its cut-off | mended |
| [640](bugs/bug-640-sellers-amount-before-the-match-is-read.md) | the seller's amount is rejected while the gateway is behind | mended |
| [641](bugs/bug-641-the-audit-did-not-know-turns.md) | the audit called a transfer that awaited its turn a broken promise | mended |
| [642](bugs/bug-642-a-later-cancellation-makes-room.md) | in a backlog, a later cancellation makes room for an earlier trade | mended |
| [643](bugs/bug-643-split-block-reported-again.md) | a gateway that stopped within a block reports it again after `migrate` | mended |
| [644](bugs/bug-644-two-instructions-for-a-holiday.md) | two equal instructions for a holiday are both accepted | mended |
| [645](bugs/bug-645-part-before-acceptance.md) | a part is confirmed before its acceptance | mended |
| [646](bugs/bug-646-claim-announced-again.md) | a replay announces a claim again | mended |
| [647](bugs/bug-647-respelt-ref-pays-again.md) | a ref that a spreadsheet has respelt pays again | mended |
| [648](bugs/bug-648-relays-beside-an-observer.md) | a desk with an observer takes relays' receipts | mended |
| [649](bugs/bug-649-two-operators-both-needed.md) | by default, two operators are both needed | mended |
| [650](bugs/bug-650-account-named-like-a-pledge.md) | an account that was named like a pledge stopped a migration | mended |
| [651](bugs/bug-651-a-stall-gave-cover-away.md) | after a stall, what came later took a due trade's cover | mended |
| [652](bugs/bug-652-an-early-close-ended-later-trades.md) | one day's early close ended the trades of other days | mended |
| [653](bugs/bug-653-links-defeated-priority.md) | links defeated priority | mended |
| [654](bugs/bug-654-file-after-a-holiday.md) | after an added holiday, a long file with `T+N` is never sent | mended |
| [655](bugs/bug-655-restoring-an-operators-key.md) | a refused restoration took an operator's seat, and some operators could not be restored | mended |
| [656](bugs/bug-656-observer-blamed-its-permit.md) | in a stall, an observer blamed its sound permit | mended |
| [657](bugs/bug-657-audit-called-a-true-refusal-wrong.md) | the audit called a true refusal wrong | mended |
| [658](bugs/bug-658-many-repos-had-coupons-refused.md) | a holder's repos had an issuer's coupons refused | mended |
| [659](bugs/bug-659-no-quota-bounds-claims.md) | no quota bounds market claims | **open** |
| [660](bugs/bug-660-two-rotations-at-once.md) | of two rotations at once, the slower replaced the other's key | mended |
| [661](bugs/bug-661-founding-took-mistakes-in-silence.md) | `init` and `genesis` took mistakes in silence | mended |
| [662](bugs/bug-662-idle-connections-took-all-files.md) | idle connections took all of a ledger node's files | mended |
| [663](bugs/bug-663-healthy-with-emptied-files.md) | an archive was healthy with files that had been emptied | mended |
| [664](bugs/bug-664-a-revoked-users-claim-was-paid.md) | a revoked user's trade still paid its market claim | mended |
| [665](bugs/bug-665-a-failed-trade-lost-its-place.md) | a failed trade lost its place to a younger one | mended |
| [666](bugs/bug-666-a-night-takes-over-ten-seconds.md) | a night's trades end after more than 10 s | **open** |
| [667](bugs/bug-667-archives-standby.md) | an archive's standby was ready without the history | mended |
| [670](bugs/bug-670-observer-left-its-only-source.md) | in an outage, an observer left its only source | mended |
| [671](bugs/bug-671-links-that-were-wide.md) | one member's file delayed every other on links that had been wide | mended |
| [672](bugs/bug-672-reencrypt-never-ended.md) | `bucket reencrypt` never ended on a bucket with versions | mended |
| [673](bugs/bug-673-lost-disk-revived-an-archive.md) | a lost disk revived a founder's archive that had ended | mended |
| [674](bugs/bug-674-new-relays-that-cannot-link.md) | a change started though its new relays could not reach each other | mended |
| [675](bugs/bug-675-petitions-among-many-relays.md) | a petition was too large for the express lanes of very many relays | mended |
| [676](bugs/bug-676-a-promise-was-signed-as-no-schedule.md) | TypeScript signed a promise as no schedule, and an empty `--node` meant every relay | mended |
| [677](bugs/bug-677-one-relay-kept-half-silent-connections-alive.md) | one relay that answered kept half-silent connections alive | **open** |
| [678](bugs/bug-678-a-file-never-passed-a-narrow-uplink.md) | a file never got through a narrow uplink | mended |
| [679](bugs/bug-679-a-limited-user-could-not-read-one-archive.md) | a limited user could not read pruned history from one archive | mended |
| [680](bugs/bug-680-permit-overwrote-a-key.md) | `permit --out` overwrote a key | mended |
| [681](bugs/bug-681-slow-new-relays.md) | a change waits only 26 s for its new relays | mended |
| [682](bugs/bug-682-a-hung-remote-ledger-node.md) | a hung ledger node on another machine is not replaced | **open** |
| [683](bugs/bug-683-large-envelopes-need-a-dispatch.md) | a large envelope with no dispatch is rejected | **open** |
| [684](bugs/bug-684-the-zone-is-fixed.md) | a network's zone can't change | **open** |
| [685](bugs/bug-685-leaf-waited-for-a-dead-standby.md) | a former relay waited for its dead standby before a new version | mended |
| [686](bugs/bug-686-claim-says-repaid.md) | a coupon's claim says that the bond has been repaid | mended |
| [687](bugs/bug-687-fork-with-a-handover-halts-late.md) | a fork whose longer chain has a handover halts nobody at first | mended |
| [688](bugs/bug-688-hand-back-to-a-faulty-machine.md) | a standby handed back to a first machine that was still faulty | mended |
| [689](bugs/bug-689-a-leaf-insists-at-the-start.md) | a leaf insists on a full relay as the network starts | **open** |
| [690](bugs/bug-690-a-woken-validator-dropped-its-ledger-node.md) | a validator that woke from a pause dropped its sound ledger node | mended |
| [691](bugs/bug-691-traffic-grew-in-a-stall.md) | the traffic between relays tripled in a stall | **open** |
| [692](bugs/bug-692-an-index-paused-for-empty-heights.md) | a migrated archive was `repairing` for 64 heights | mended |
| [693](bugs/bug-693-a-held-status-repeats-after-migrate.md) | a held trade's status can come twice after `migrate` | **open** |
| [694](bugs/bug-694-a-hold-behind-a-long-listing.md) | a hold waits behind a long listing of the inbox | **open** |
| [695](bugs/bug-695-typescript-dropped-nested-fields.md) | TypeScript dropped unknown fields one level down | mended |
| [696](bugs/bug-696-respelt-ref-of-a-second-key.md) | a respelt ref of a second key paid again | mended |
| [697](bugs/bug-697-a-held-sweeps-amount.md) | `trades` showed what a held sweep keeps as its amount | mended |
| [698](bugs/bug-698-a-cut-off-observer-spoke-of-the-present.md) | an observer that was cut off called a confirmed transfer unknown | mended |
| [699](bugs/bug-699-a-restart-cleared-an-observers-alert.md) | an observer that restarted and got no block raised no alert | mended |
| [700](bugs/bug-700-root-locked-a-migrated-node-out.md) | `migrate` as root left directories that the node couldn't open | mended |
| [701](bugs/bug-701-a-former-relays-standby-spun.md) | the standby of a former relay took a whole core | mended |
| [702](bugs/bug-702-a-repeated-link-was-dropped.md) | of two `--after`, the first was dropped in silence | mended |
| [703](bugs/bug-703-a-restored-network-stalled.md) | a network that was restored from its backups stalled for good | mended |
| [704](bugs/bug-704-old-trades-halved-a-night.md) | many failed trades halved what the next night settled | mended |
| [705](bugs/bug-705-passed-over-relays-stayed-in-line.md) | TypeScript kept asking the relays that it passes over | mended |
| [706](bugs/bug-706-unlisted-pieces-kept-the-old-key.md) | `bucket reencrypt` left pieces under the old key | mended |
| [707](bugs/bug-707-replace-key-beside-an-observer.md) | an operator's `replace-key` failed at a desk with an observer | mended |
| [708](bugs/bug-708-a-backup-of-an-abandoned-chain.md) | an archive that was restored from an abandoned chain confirmed its transfers | mended |
| [709](bugs/bug-709-a-rest-outlasts-a-stall.md) | a rest doesn't end during a stall | mended |
| [710](bugs/bug-710-no-last-call-after-a-holiday.md) | in a long stall, a trade that a holiday has spared gets no last call | mended |
| [711](bugs/bug-711-a-contesting-transfer-waits.md) | a transfer that contests a backlog waits for it | mended, but for one whose ending depends on it (666) |
| [712](bugs/bug-712-a-nights-first-block.md) | ten members can make a night's first block take over an interval | **open** |
| [713](bugs/bug-713-priorities-halve-a-large-night.md) | mixed priorities halve what a large night settles | mended |
| [714](bugs/bug-714-a-crowded-archive-repairs-slowly.md) | a crowded archive stays `repairing` for long | mended |
| [715](bugs/bug-715-respelt-while-undecided.md) | a respelt ref pays again while its first spelling is undecided | mended |
| [716](bugs/bug-716-a-vain-claim-refused-a-circle.md) | an older trade that could not settle had a circle refused | mended |
| [717](bugs/bug-717-netting-passes-over-a-top-group.md) | netting gives a top group's cash to a normal payment | mended |
| [718](bugs/bug-718-a-senior-still-loses-its-cover.md) | an older group that is short keeps only two debits | mended |
| [719](bugs/bug-719-an-observer-cut-off-with-a-relay.md) | an observer that is cut off together with a relay gives old positions | mended |
| [720](bugs/bug-720-void-of-two-refs.md) | `void` of two refs voided only the second | mended |
| [721](bugs/bug-721-old-backups-undid-receipts.md) | the manual's way on from backups undid later receipts | mended |
| [722](bugs/bug-722-a-lost-rotation-said-damaged.md) | the loser of two rotations was told that the bucket is damaged | mended |
| [723](bugs/bug-723-spellings-in-an-old-history.md) | a respelt ref paid again through a node that was cut off | mended |
| [724](bugs/bug-724-ready-without-the-links.md) | a change completes though its new ledger nodes can't reach each other | mended |
| [725](bugs/bug-725-an-archive-waits-beside-its-bucket.md) | a restored archive waits for a block that its own bucket has | mended |
| [726](bugs/bug-726-hopeless-seniors-refused-a-top-trade.md) | two hopeless older trades had a top trade refused | mended |
| [727](bugs/bug-727-unready-for-links-in-silence.md) | a relay that was not ready for want of links did not say so | mended |
| [728](bugs/bug-728-a-settled-file-fails-in-a-stall.md) | in a stall, a settled file with numeric refs gets no receipts | mended |
| [729](bugs/bug-729-rotation-advice-in-a-circle.md) | the advice after two rotations went in a circle | mended |
| [730](bugs/bug-730-a-poor-buyers-claim-refused-trades.md) | a poor buyer's claim had covered trades refused | mended |
| [731](bugs/bug-731-two-spellings-at-once.md) | two spellings that are submitted at once both settle | mended |
| [732](bugs/bug-732-joined-claims.md) | a group's joined claims had a top trade refused | mended |
| [733](bugs/bug-733-a-forgetful-relay-gives-no-receipt.md) | a relay gave no receipt for a repeat, though it had the block | mended |
| [734](bugs/bug-734-rivals-cost-too-many-checks.md) | a validator checked more signatures than its budget allows | mended |
| [735](bugs/bug-735-a-repeat-undid-a-later-decision.md) | a repeated command undid a later decision | mended |
| [736](bugs/bug-736-undecided-looked-like-refused.md) | "undecided" had the exit status of a refusal | mended |
| [737](bugs/bug-737-calendar-omitted-holidays.md) | with no node in reach, `calendar` omitted holidays | mended |
| [738](bugs/bug-738-shared-cash-named-no-client.md) | with shared cash, a coupon named no client | mended |
| [739](bugs/bug-739-a-gateway-moved-a-hundredth.md) | a gateway without `--face-decimals` moved a hundredth | mended |
| [740](bugs/bug-740-verify-only-warned.md) | `verify` only warned of what can't be relied on | mended |
| [741](bugs/bug-741-replace-key-kept-a-thiefs-trades.md) | `replace-key` left a thief's trades waiting | mended |
| [742](bugs/bug-742-cut-offs-in-utc.md) | cut-offs were in UTC for ever, and missed summer time | mended |
| [743](bugs/bug-743-tokens-sent-to-anyone.md) | the manual sent tokens to whoever answered | mended |
| [744](bugs/bug-744-the-console-denied-a-block.md) | the console denied a block that it had | mended |
| [745](bugs/bug-745-a-large-book-far-away.md) | a large book disabled `void`, `trades` and a new gateway | mended |
| [746](bugs/bug-746-an-undone-receipt-verified.md) | the receipt of an undone transfer still verified | mended |
| [747](bugs/bug-747-a-lost-third-ended-the-network.md) | if a third of stake was lost for good, so was the network | mended |
| [748](bugs/bug-748-the-clock-starts-too-fast.md) | the settlement clock starts with a whole budget, and is slowed too late | mended |
| [749](bugs/bug-749-a-return-replays-the-night.md) | a ledger node that returns replays a night in place of fetching a checkpoint | mended |
| [750](bugs/bug-750-proposers-leave-out-the-unchecked.md) | in a peak, proposers leave out what they have yet to check | mended |
| [751](bugs/bug-751-late-blocks-make-more-envelopes.md) | late blocks make clients send six times the envelopes | mended |
| [752](bugs/bug-752-a-stalled-client-drops-links.md) | a client that stood still drops healthy links | mended |
| [753](bugs/bug-753-relays-beyond-their-stake.md) | one validator in 16 is a relay, however little stake it has | mended |
| [754](bugs/bug-754-a-bond-before-its-currency.md) | a bond that came before its currency got no terms | mended |
| [755](bugs/bug-755-folders-on-two-volumes.md) | a gateway with folders on two volumes settled trades, and could not reply | mended |
| [756](bugs/bug-756-the-last-try-of-a-pin.md) | an old PIN file locked a token in three runs | mended |
| [757](bugs/bug-757-an-answer-too-large-for-grpc.md) | a `Submit` settled, and gRPC refused its answer | mended |
| [758](bugs/bug-758-stores-that-differ.md) | with 759 and 760: the bucket's commands on stores that differ | mended |
| [761](bugs/bug-761-no-tables-of-zones.md) | without the machine's tables, every zone was refused | mended |
| [762](bugs/bug-762-a-long-account-cannot-pledge.md) | a long account can't pledge | mended |
| [763](bugs/bug-763-open-trades-lack-their-cash-account.md) | `trades --json` lacks the cash account | mended |
| [764](bugs/bug-764-totals-added-purchases-to-sales.md) | `submit`'s totals added purchases to sales | mended |
| [765](bugs/bug-765-a-signal-failed-an-export.md) | SIGTERM made `export --follow` fail | mended |
| [766](bugs/bug-766-rough-edges-for-a-custodian.md) | smaller faults of a custodian's commands | **open** |
| [767](bugs/bug-767-two-fixes-had-no-guard.md) | two fixes had lost their tests | mended |
| [768](bugs/bug-768-containers.md) | a node refused a mounted key, and overlooked a container's limits | mended |
| [769](bugs/bug-769-no-room-for-a-thousand-clients.md) | a network of up to 16 relays may have no room for over 1,024 clients | **open** |
| [770](bugs/bug-770-rows-sent-again-late.md) | desks sent rows again minutes late | mended |
| [810](bugs/bug-810-a-ledger-jumped-to-the-other-chain.md) | a ledger node jumped to the other chain of a fork before it halted | mended |
| [830](bugs/bug-830-a-late-link-was-dropped.md) | the gateway dropped an `AFTE` that the ledger would refuse | mended |
| [850](bugs/bug-850-mending-terms-dropped-the-unit.md) | mending a bond's terms dropped its unit | mended |
| [851](bugs/bug-851-a-repeat-set-an-address-back.md) | a repeated `rotate-keys` set an address back | mended |
| [852](bugs/bug-852-a-settled-file-failed-like-a-refusal.md) | a settled file failed like a refusal | mended |
| [865](bugs/bug-865-a-follower-lost-its-cover.md) | a junior took the cover of a trade that came after another | mended |
| [866](bugs/bug-866-a-later-unit-held-a-claim.md) | in a backlog, a later unit of face amount held a claim | mended |
| [867](bugs/bug-867-a-returning-node-decides-again.md) | a node that returns in a hard night takes the run's steps again | mended |
| [880](bugs/bug-880-t-plus-n-by-an-old-calendar.md) | T+N was counted without a holiday that had been confirmed | mended |
| [881](bugs/bug-881-an-answer-from-before-the-message.md) | the gateway gave a message an answer from before it came | mended |
| [882](bugs/bug-882-an-old-statement-by-default.md) | TypeScript's `statement` gave old positions by default | mended |
| [883](bugs/bug-883-a-height-opened-while-its-parent-was-fresh.md) | with long intervals, a height could open while its parent counted as fresh | mended |
| [895](bugs/bug-895-an-undated-cosignature-outlived-the-upgrade.md) | an undated cosignature of version 3 could settle after `void` had succeeded | mended |
| [896](bugs/bug-896-no-ref-without-the-handovers.md) | a machine without the handovers cosigned with no ref on an upgraded network | mended |
| [897](bugs/bug-897-void-saved-no-receipt.md) | `void` saved no receipt before version 4 | mended |
| [910](bugs/bug-910-an-unconfirmed-restart-proved-a-receipt.md) | a restart that nobody had confirmed could prove a receipt | mended |
| [911](bugs/bug-911-an-old-client-paid-past-a-restart.md) | a client of 0.2 paid past a restart | mended |
| [912](bugs/bug-912-typescript-read-across-a-restart.md) | TypeScript read across a restart | mended |
| [913](bugs/bug-913-restart-lost-was-not-exact.md) | `restart lost` listed too little, or too much | mended |
| [914](bugs/bug-914-a-draft-passed-over-old-receipts.md) | a draft passed over receipts that were older than its files | mended |
| [915](bugs/bug-915-a-programs-cursor-skipped-outcomes.md) | after a restart, a program's cursor skipped outcomes | mended |
| [925](bugs/bug-925-signers-took-the-drafters-word.md) | those who sign a restart had to trust whoever drafted it | mended |
| [926](bugs/bug-926-an-old-fork-was-taken-as-common.md) | a fork from before the halt files begin was taken as common | mended |
| [927](bugs/bug-927-a-second-halt-undid-the-first.md) | halting again without the last restart's file undid the halt | mended |
| [928](bugs/bug-928-drafts-without-a-time-after-a-restart.md) | after a restart, a signature without a time was believed too soon, or never | mended |
| [929](bugs/bug-929-a-restart-claimed-too-much.md) | a restart claimed to withstand over a third of liars, and an old draft cut the desks' wait | mended |
| [930](bugs/bug-930-checked-names-no-chain.md) | after a restart, a check of a ref on the lost chain can be believed | mended |
| [931](bugs/bug-931-a-feeds-cursor-names-no-chain.md) | after a restart, a feed's cursor can skip outcomes | mended |
| [940](bugs/bug-940-a-restart-deleted-kept-books.md) | clearing a bucket after a restart deleted books of the kept chain | mended |
| [941](bugs/bug-941-an-archive-that-missed-a-restart-changed-the-bucket.md) | an archive that had missed a restart deleted the kept chain's newest blocks from a shared bucket | mended |
| [942](bugs/bug-942-damaged-recent-blocks-stayed.md) | a damaged object of recent blocks was never written again | mended |
| [943](bugs/bug-943-a-resolved-fork-came-back.md) | a new node took the abandoned chain of a fork that release 0.2 had resolved | mended |
| [960](bugs/bug-960-a-read-only-opening.md) | a ledger node could not start if `opening.state` was read-only | mended |
| [961](bugs/bug-961-a-key-that-cannot-be-marked.md) | a key on a read-only mount can get a second signing record | mended |
| [965](bugs/bug-965-a-cosigners-ref-was-dropped.md) | both clients dropped a cosigner's ref if the draft had its signature already | mended |
| [966](bugs/bug-966-an-old-note-spent-the-last-try.md) | a PIN file that had once been corrected could spend a token's last try | mended |
| [976](bugs/bug-975-976-a-follower-can-still-lose-its-cover.md) | a junior can take the cover of a follower that an earlier one funds | mended |
| [977](bugs/bug-977-a-seller-used-up-the-buyers-followers.md) | a seller could use up the followers that a run lists for its buyer | mended |
| [985](bugs/bug-985-a-former-relay-stayed-below-a-night.md) | a former relay that restarted stayed below its last blocks, if those were a night's | mended |
| [1000](bugs/bug-1000-a-woken-trade-lapsed-late.md) | a trade that was woken past its time lapsed a block late | mended |
| [1011](bugs/bug-1011-hints-passed-on-to-an-older-build.md) | a faulty relay could have older relays ban honest ones | mended |
| [1040](bugs/bug-1040-a-late-ready-vote.md) | a change never started if a new relay's Ready vote was always late | mended |
| [1060](bugs/bug-1060-a-listing-changed-a-request-in-use.md) | a data race in the Go client's lists | mended |
| [1061](bugs/bug-1061-a-slow-clock-witnessed-old-blocks.md) | a slow clock let the Go client trust a retired table's block | mended |
| [1062](bugs/bug-1062-a-slow-validator-took-a-relay-for-a-stranger.md) | a very slow validator took a new relay for a stranger | **open** |
| [1063](bugs/bug-1063-liars-make-rows-late-at-full-size.md) | rows are late while a fifth of stake lies and floods | **open** |
| [1064](bugs/bug-1064-an-ambush-can-miss.md) | the lab's ambush could miss | mended |
| [1070](bugs/bug-1070-put-off-blocks-hid-a-fork.md) | blocks that opening had put off could hide a fork | mended |
| [1085](bugs/bug-1085-a-transfer-waited-for-tomorrows-trades.md) | a transfer waited for trades that were not due, and behind another member's | mended |
| [1086](bugs/bug-1086-an-early-transfer-was-seen-too-late.md) | a transfer that went on before its turn could change a later trade's time or room | mended |
| [1087](bugs/bug-1087-a-funded-trade-waited-for-a-nights-judging.md) | a funded trade waited until a hostile night had been judged | mended |
| [1088](bugs/bug-1088-releases-had-a-gridlock-netted-again.md) | holds and releases had a gridlock netted again in every cycle | mended |
| [1089](bugs/bug-1089-a-due-time-that-never-came.md) | a trade that failed to overtake made the clock stop at its due time | mended |
| [1100](bugs/bug-1100-a-greeting-earned-a-ban.md) | an honest leaf was banned for its greeting | mended |
| [1115](bugs/bug-1115-part-of-an-envelope-had-no-sending-time.md) | the Go client lost all its links over part of an envelope | mended |
| [1116](bugs/bug-1116-bans-before-the-first-block.md) | a client that had banned every relay before its first block gave no warning | mended |
| [1117](bugs/bug-1117-starved-desks-wait.md) | starved desks can get no receipts for 13 s while the chain goes on | **open** |
| [1130](bugs/bug-1130-a-damaged-note-barred-a-relay.md) | a damaged note of its first build barred a relay | mended |
| [1185](bugs/bug-1185-every-batcher-censors.md) | rows were late while every batcher censored | mended, but for what 298 to 300 list |
| [1186](bugs/bug-1186-the-audit-let-an-open-trade-expire.md) | the audit let an open trade end as expired | mended |
| [1200](bugs/bug-1200-unclear-answers-returned-the-bonds.md) | an unclear pacs.002 returned the bonds | mended |
| [1201](bugs/bug-1201-serve-signed-made-up-hashes.md) | serve signed a lock with made-up hashes | mended |
| [1202](bugs/bug-1202-the-forecast-left-out-a-locks-claims.md) | the forecast left out a lock's claims | mended |
| [1203](bugs/bug-1203-a-lock-waited-for-cash-from-both.md) | a locked trade was listed as waiting for "cash from both" | mended |
| [1204](bugs/bug-1204-a-test-awaited-an-unmatched-side.md) | the test of locks awaited a side that could never match | mended |
| [1215](bugs/bug-1215-a-barred-builds-verdict-was-signed.md) | a relay signed a barred build's verdict once its ledger node had gone | mended |
| [1216](bugs/bug-1216-a-silent-relay-was-barred-unawares.md) | a list of builds barred a relay that was away, without a word | mended |
| [1217](bugs/bug-1217-a-restart-ousted-canaries-unawares.md) | a restart ousted canaries without a word | mended |
| [1218](bugs/bug-1218-a-barred-standby-counted-as-ready.md) | a standby with a barred build counted as ready | mended |
| [1219](bugs/bug-1219-the-naive-ledger-put-a-cycle-off.md) | the naive ledger put a missed cycle off for a repayment's record time | mended |
| [1230](bugs/bug-1230-another-members-aliases-sent-names.md) | with another member's aliases, names were sent openly | mended |
| [1231](bugs/bug-1231-aliases-did-not-move-to-a-successor.md) | accounts with aliases did not move to a successor | mended |
| [1232](bugs/bug-1232-set-relays-hid-the-observers.md) | `set-relays` said that only relays would read, beside observers | mended |
| [1233](bugs/bug-1233-a-gateway-lost-its-trades-to-new-aliases.md) | a gateway took new settings of aliases under its open trades | mended |
| [1245](bugs/bug-1245-an-honest-leaf-was-banned-in-a-stall.md) | a relay banned an honest leaf in a stall | mended |
| [1246](bugs/bug-1246-a-small-gathering-waited-out-an-overload.md) | a small gathering waited until an overload was over | mended |
| [1260](bugs/bug-1260-new-keys-take-minutes.md) | hundreds of new keys take minutes to come into force | **open** |
| [1261](bugs/bug-1261-the-ceiling-on-floods-leaks.md) | large envelopes get past the ceiling on floods | **open** |
| [1270](bugs/bug-1270-desks-redialled-a-returning-relay.md) | desks called a returning relay every second | mended |
| [1271](bugs/bug-1271-a-new-block-waited-for-an-inquiry.md) | catching up waited for an inquiry before each new block | mended |
| [1272](bugs/bug-1272-a-slow-relay-chases-short-blocks.md) | a slow relay chased short blocks | mended |
| [1285](bugs/bug-1285-a-first-uuid-can-wait-for-its-history.md) | a client's first UUID for a member could wait over 10 s | mended |
| [1297](bugs/bug-1297-a-void-is-rejected-for-good.md) | a void was rejected again and again | mended |
| [1300](bugs/bug-1300-a-starved-relay-returns-slowly.md) | a relay that is short of cores returns slowly | **open** |
| [1330](bugs/bug-1330-an-observer-overfilled-express-lanes.md) | an observer overfilled a few express lanes | mended |
| [1345](bugs/bug-1345-a-misspelt-currency-was-blamed-on-its-amount.md) | a file's misspelt currency was blamed on its amount | mended |
| [1346](bugs/bug-1346-a-new-relay-never-heard-of-a-checkpoint.md) | a new relay never heard of a checkpoint | mended |
| [1360](bugs/bug-1360-the-naive-ledger-counted-forgotten-claims.md) | the naive ledger counted claims that a trade had forgotten | mended |
| [1375](bugs/bug-1375-an-agent-never-started-after-a-restart.md) | an agent never started again after a restart of the network | mended |
| [1376](bugs/bug-1376-a-restore-saved-no-handovers.md) | a restore from a bucket saved no handovers, so no restart could be drafted | mended |
| [1377](bugs/bug-1377-many-funded-trades-wait-longer.md) | hostile members delay other trades for longer than in version 3 | **open** |
| [1378](bugs/bug-1378-a-new-client-blamed-relays-for-a-restart.md) | a client that learnt of a confirmed restart took its relays for failed | mended |
| [1395](bugs/bug-1395-left-feeds-used-up-a-connection.md) | feeds that were left used up a connection | mended |
| [1396](bugs/bug-1396-a-slow-relay-heard-of-no-checkpoint.md) | a relay that fell behind short blocks heard of no checkpoint | mended |
| [1405](bugs/bug-1405-a-black-start-is-slow.md) | a black start's backlog takes 35 s | **open** |
| [1406](bugs/bug-1406-waiting-transfers-hold-each-other-up.md) | waiting transfers hold each other up until the night ends | mended |
| [1410](bugs/bug-1410-a-buyers-draft-was-not-reserved.md) | a draft that the buyer wrote was not reserved | mended |
| [1415](bugs/bug-1415-a-lock-was-alleged-as-a-free-delivery.md) | a lock was alleged without its agent and amount | mended |
| [1416](bugs/bug-1416-a-lock-within-one-account.md) | a lock within one account got a late and garbled rejection | mended |
| [1420](bugs/bug-1420-the-agent-paid-twice.md) | the agent paid twice once the buyer had another account | mended |
| [1421](bugs/bug-1421-an-answer-was-deleted-unread.md) | the agent deleted a final answer unread | mended |
| [1422](bugs/bug-1422-paid-bonds-were-returned.md) | the agent returned bonds that it had paid for | mended |
| [1423](bugs/bug-1423-any-rejection-returned-the-bonds.md) | a rejection that meant "duplicate" or "not received" returned the bonds | mended |
| [1424](bugs/bug-1424-an-empty-secret-gave-bonds-away.md) | an UNLOCK with an empty secret gave the bonds away | mended |
| [1425](bugs/bug-1425-a-copied-allegement-delivered-free.md) | a sese.023 that repeated a lock's allegement was a free delivery | mended |
| [1426](bugs/bug-1426-the-agent-misread-its-accounts.md) | the agent misread its file of accounts | mended |
| [1427](bugs/bug-1427-a-payment-had-the-day-before.md) | after the evening's change of day, a pacs.009 had the day before | mended |
| [1428](bugs/bug-1428-a-user-spent-its-firms-outside-cash.md) | a user with one empty account spent its firm's outside cash | mended |
| [1429](bugs/bug-1429-an-answer-for-another-amount.md) | an ACSC for another amount delivered the bonds | mended |
| [1430](bugs/bug-1430-a-links-own-id.md) | an ACSC with the link's own id was never acted on | mended |
| [1431](bugs/bug-1431-two-agents-shared-folders.md) | two agents took each other's answers | mended |
| [1432](bugs/bug-1432-an-agents-clerk-cancelled-locks.md) | any user at an agent's firm could cancel its locks | mended |
| [1433](bugs/bug-1433-the-agent-needed-an-archive.md) | an agent hung without an archive | mended |
| [1434](bugs/bug-1434-a-cut-off-agent-was-healthy.md) | an agent that was cut off said that it was healthy | mended |
| [1435](bugs/bug-1435-services-lacked-a-nodes-shell.md) | the agent, serve and the gateway lacked what nodes have | mended |
| [1436](bugs/bug-1436-a-hung-agent-stopped-other-trades.md) | an agent that did not answer stopped ordinary trades in a gateway | mended |
| [1437](bugs/bug-1437-a-suspended-members-lock-without-its-agent.md) | nothing can end a suspended member's lock whose agent is lost | **open** |
| [1438](bugs/bug-1438-an-unknown-status-was-deleted.md) | a pacs.002 with an unknown status was deleted in silence | mended |
| [1439](bugs/bug-1439-a-repaid-locks-cash-named-no-trade.md) | the cash of a paid lock whose bond was repaid named no trade | mended |
| [1440](bugs/bug-1440-secrets-that-everyone-could-read.md) | the agent took secrets that everyone could read | mended |
| [1441](bugs/bug-1441-a-short-backlog-feeds-itself.md) | a short backlog fed itself, and covered payments were refused | mended |
| [1442](bugs/bug-1442-a-closed-out-repo-raised-claims.md) | a repo that was closed out raised a market claim | mended |
| [1443](bugs/bug-1443-a-close-out-spared-what-awaited-approval.md) | a close-out spared a trade that awaited approval | mended |
| [1444](bugs/bug-1444-old-versions-kept-wrong-endings-in-silence.md) | networks of old protocol versions kept wrong endings, and nothing warned of that | mended |
| [1445](bugs/bug-1445-a-quorum-of-stake-had-no-quorum-of-seats.md) | with just under a third of stake away, transfers stopped | mended |
| [1446](bugs/bug-1446-a-burst-runs-ledger-nodes-out-of-memory.md) | a burst made ledger nodes run out of memory | mended |
| [1447](bugs/bug-1447-some-instructions-cost-grew-with-the-state.md) | many assignments or freezes stopped the chain | mended |
| [1448](bugs/bug-1448-two-members-stopped-the-settlement-clock.md) | two members could stop the settlement clock | mended |
| [1449](bugs/bug-1449-a-defaulter-put-off-its-close-out.md) | a defaulter could keep its close-out from ending its trades | mended |
| [1450](bugs/bug-1450-a-backlog-changed-a-close-outs-endings.md) | in a backlog, a close-out changed other endings | mended |
| [1451](bugs/bug-1451-no-freeze-reached-pledged-bonds.md) | no freeze reached an account's pledged bonds | mended |
| [1452](bugs/bug-1452-work-that-nobody-paid-for.md) | three kinds of work that nobody paid for | mended |
| [1453](bugs/bug-1453-no-quota-bounds-coupons-or-suspended-members.md) | no quota bounds the positions that coupons create, nor what a suspended member adds to archives | **open** |
| [1454](bugs/bug-1454-a-late-link-after-a-settled-trade-is-refused.md) | a link after a settled trade is refused if it comes 10 s late | **open** |
| [1455](bugs/bug-1455-a-repeat-called-an-ended-trade-open.md) | with one relay cut off, a repeat called an ended trade open | mended |
| [1456](bugs/bug-1456-one-relay-made-a-settled-trade-open.md) | one lying relay made `status` call a settled trade open | mended |
| [1457](bugs/bug-1457-a-block-opened-while-its-parent-was-fresh.md) | a read missed a settled transfer as a day or a night started | mended |
| [1458](bugs/bug-1458-a-slow-clock-took-an-old-ledger-for-fresh.md) | a desk with a slow clock took an old ledger for fresh | mended |
| [1459](bugs/bug-1459-amounts-a-hundred-times-too-large.md) | amounts were shown a hundred times too large | mended |
| [1460](bugs/bug-1460-void-passed-a-settled-joint-trade.md) | `void` succeeded for a jointly signed trade that had settled | mended |
| [1461](bugs/bug-1461-closing-leg-under-the-wrong-sender.md) | a closing leg was listed under the wrong sender | mended |
| [1462](bugs/bug-1462-serve-pays-a-respelt-ref-again.md) | `serve` paid twice for a ref in its other Unicode form | mended |
| [1463](bugs/bug-1463-coupon-says-that-bonds-moved.md) | a coupon's receipt said that the holder's bonds had moved | mended |
| [1464](bugs/bug-1464-face-amounts-off-by-a-hundred.md) | a bond with decimals was paid or moved wrongly by a hundred | **open** |
| [1465](bugs/bug-1465-sweep-withdrawn-only-once.md) | the cash agent's routine took a daily sweep off the ledger only once | mended |
| [1466](bugs/bug-1466-closed-out-sweep-did-not-settle.md) | a closed-out sweep was said not to have settled | mended |
| [1467](bugs/bug-1467-a-faulty-relay-ignores-the-sending-time.md) | a faulty relay can settle a plain caller's instruction after its expiry | **open** |
| [1468](bugs/bug-1468-may-have-settled-exits-as-refused.md) | what may have settled exited as a refusal does | mended |
| [1469](bugs/bug-1469-void-lines-counted-as-refused.md) | `submit` counted `VOID` lines that had worked as refused | mended |
| [1470](bugs/bug-1470-approver-not-shown-an-unpaid-unlock.md) | the approver of `unlock --unpaid` was not shown what it gives away | mended |
| [1471](bugs/bug-1471-console-hides-locks-and-ages.md) | the console showed a lock as a free delivery, and gave stale figures a false age | mended |
| [1472](bugs/bug-1472-python-program-crashes-on-a-step.md) | the manual's Python program crashed for good at an open trade | mended |
| [1473](bugs/bug-1473-a-proof-for-each-turn-of-statements.md) | the gateway writes a day's proof again in each turn | mended |
| [1474](bugs/bug-1474-a-file-after-a-holiday-is-never-sent.md) | after a new holiday, a large file of like trades is never sent | mended |
| [1475](bugs/bug-1475-large-members-cannot-be-listed-from-afar.md) | large members and pledges couldn't be listed from afar | **open** |
| [1476](bugs/bug-1476-one-position-stops-a-take-over-list.md) | one long name or large position stops a whole `take-over-list` | mended |
| [1477](bugs/bug-1477-an-authorisation-never-verifies-after-a-change.md) | no earlier authorisation verifies after a change of stakes or keys | **open** |
| [1478](bugs/bug-1478-totals-leave-out-outside-payments.md) | a file's totals left out its outside payments | mended |
| [1479](bugs/bug-1479-account-name-as-a-formula.md) | two commands wrote another member's account name as a formula | mended |
| [1480](bugs/bug-1480-repayment-has-no-supply-row.md) | a repayment left the issuer's statement with the bonds outstanding | mended |
| [1481](bugs/bug-1481-the-forecast-misses-payouts-and-claims.md) | the forecast misses unapproved payouts, and claims on a bond that is being repaid | mended |
| [1482](bugs/bug-1482-a-claims-debit-and-an-acceptances-quantity.md) | a claim between two clients has no debit, and an acceptance has only the rest | mended |
| [1483](bugs/bug-1483-serve-failed-common-clients.md) | `serve` failed common clients | mended |
| [1484](bugs/bug-1484-lesser-faults-of-the-console.md) | lesser faults of the console | mended |
| [1485](bugs/bug-1485-a-revoked-key-signs-a-restart.md) | a suspended operator's revoked key signed a restart that took over a healthy chain | mended |
| [1486](bugs/bug-1486-a-restore-stops-below-the-reported-height.md) | a restore lost receipts that the bucket was reported to have | mended |
| [1487](bugs/bug-1487-a-restored-bucket-lacks-signatures.md) | a restored bucket lacked desks' signatures | mended |
| [1488](bugs/bug-1488-a-file-sent-again-pays-twice.md) | sending files again after a restart paid twice | **open** |
| [1489](bugs/bug-1489-restart-lost-says-0-lost.md) | `restart lost` said "0 lost" of an undone cancellation, and of an undone part | mended |
| [1490](bugs/bug-1490-the-console-verifies-a-given-up-receipt.md) | the console called a given-up receipt verified when its node didn't answer | mended |
| [1491](bugs/bug-1491-an-undone-receipt-below-the-list.md) | `verify` passed an undone receipt from below the heights that a restart lists | mended |
| [1492](bugs/bug-1492-a-kept-transfer-is-called-given-up.md) | `verify` called a transfer that stands given up, and `export --stale` a true cursor | mended |
| [1493](bugs/bug-1493-ledger-nodes-exit-after-a-restart.md) | after a restart that gave up a handover, ledger nodes exited at every start | mended |
| [1494](bugs/bug-1494-a-restart-cannot-use-new-keys.md) | no restart could use validators that had replaced their keys since the backup | mended |
| [1495](bugs/bug-1495-a-restart-past-a-change-of-operators.md) | a restart that gave up a change of operators spread to no peer, and spoiled the bucket | mended |
| [1496](bugs/bug-1496-stopped-trades-settle-as-a-restart-begins.md) | after a restart, cancelled, held and frozen trades settle before anyone can act | mended |
| [1497](bugs/bug-1497-a-given-up-cursor-gets-progress.md) | `serve` told a caller with a given-up cursor that it had everything | mended |
| [1498](bugs/bug-1498-a-liar-stalls-a-restart-and-signers-trust-the-drafter.md) | a liar can stall a restart, and signers take the drafter's word for the fork | **open** |
| [1499](bugs/bug-1499-no-sound-checkpoint-after-a-restart.md) | after a restart the bucket could lack a sound checkpoint | mended |
| [1500](bugs/bug-1500-page-tokens-told-of-accounts.md) | an issuer read each account's holding, by making up page tokens | mended |
| [1501](bugs/bug-1501-a-star-fitted-every-alias.md) | with aliases, a user of the accounts `A*` read and moved every client's | mended |
| [1502](bugs/bug-1502-holders-were-read-without-the-notice.md) | after an assignment in version 3, holders were read without the notice | mended |
| [1503](bugs/bug-1503-a-repeat-with-another-key-first.md) | a repeat with its keys in another order lifted a later suspension | mended |
| [1504](bugs/bug-1504-register-wipes-a-bonds-terms.md) | the step for a bond's unit wiped its minimum, multiple and maturity | mended |
| [1505](bugs/bug-1505-void-approval-admits-a-build.md) | `build admit` takes an approval that is void | mended |
| [1506](bugs/bug-1506-urgent-fix-bars-the-first-build.md) | an urgent fix that is drafted offline bars the build that every relay has | mended |
| [1507](bugs/bug-1507-relays-without-the-ledger.md) | `set-relays` and a conviction take effect before their new relays have the ledger | **open** |
| [1508](bugs/bug-1508-keep-waiting-drops-what-waits.md) | `replace-key --keep-waiting` drops a scheduled upgrade, and ends what awaits approval | mended |
| [1509](bugs/bug-1509-lost-disk-counts-as-new.md) | a lost disk approves any build, and can let a validator sign twice | **open** |
| [1510](bugs/bug-1510-credential-on-an-open-port.md) | `serve`'s callers give its credential to whoever has its port | **open** |
| [1511](bugs/bug-1511-refusal-shows-a-freeze.md) | any member can tell which of another's accounts are frozen | **open** |
| [1512](bugs/bug-1512-build-commands-failed-with-after.md) | the `build` commands always failed with `--after` | mended |
| [1513](bugs/bug-1513-staged-program-starts-the-ledger-node.md) | a ledger node never comes back if a new program is put in place before its validator restarts | mended |
| [1514](bugs/bug-1514-faults-in-the-specification.md) | the specification was wrong in two places, and unclear in five | mended |
| [1515](bugs/bug-1515-a-power-cut-leaves-relays-on-standbys.md) | after a power cut, validators choose their standbys, and desks reach nobody | mended |
| [1516](bugs/bug-1516-a-slow-block-makes-twins-replace-each-other.md) | one slow block makes twins replace each other again and again | mended |
| [1517](bugs/bug-1517-the-chain-stalls-beside-a-ready-standby.md) | the chain stalls beside a ready standby | mended |
| [1518](bugs/bug-1518-a-false-replicated-costs-two-blocks.md) | a censor that says "replicated" costs a row two blocks | mended |
| [1519](bugs/bug-1519-a-start-starves-on-a-full-machine.md) | a start starves on a full machine, and a starved node gives up its checkpoint | mended |
| [1520](bugs/bug-1520-repair-has-no-bound-in-time.md) | repair had no bound in time, and a gap hid all below it | mended |
| [1521](bugs/bug-1521-a-rolled-back-relay-proposes-twice.md) | a relay that is rolled back in a stall proposes twice, though its peers remember | mended |
| [1522](bugs/bug-1522-one-parallel-iteration-is-late.md) | with no sequential iteration and one parallel one, transfers are late | mended |
| [1523](bugs/bug-1523-an-install-waits-for-ever-on-a-standby.md) | the manual's install waits for ever on a standby | mended |
| [1524](bugs/bug-1524-an-observer-grows-through-a-stall.md) | an observer grew through a stall, with each repeat | **open** |
| [1525](bugs/bug-1525-slow-disks-are-called-wrong-clocks.md) | slow disks are reported as wrong clocks | mended |
| [1526](bugs/bug-1526-a-used-quota-is-missed.md) | a used-up quota of cores is missed where `cpuacct` is mounted apart | mended |
| [1527](bugs/bug-1527-the-audit-misses-a-relays-votes.md) | the audit misses the votes of a relay whose ledger node is behind | mended |
| [1528](bugs/bug-1528-a-black-start-with-a-night-takes-85-seconds.md) | a black start leaves 835,000 rows late, and the worst waits 85 s | **open** |
| [1529](bugs/bug-1529-liars-packets-fill-crowded-machines.md) | with 490 relays and a fifth of stake misbehaving, 192,000 rows are late | **open** |
| [1530](bugs/bug-1530-relays-return-slowly-in-an-upgrade.md) | in a rolling upgrade, relays take up to 55 s to return | **open** |
| [1540](bugs/bug-1540-a-release-lifted-a-revocations-hold.md) | an earlier release lifted the hold of a later revocation | mended |
| [1541](bugs/bug-1541-a-release-undid-a-settled-hold.md) | in a night, an earlier release undid a hold that had settled | mended |
| [1542](bugs/bug-1542-steady-arrivals-let-a-release-lift-a-later-hold.md) | under steady arrivals a release lifts a later hold | mended |
| [1543](bugs/bug-1543-steady-arrivals-keep-a-hold-in-the-inbox.md) | steady arrivals keep a hold in the inbox | mended |
| [1544](bugs/bug-1544-a-hold-is-dropped-if-its-first-read-fails.md) | the gateway drops a hold if its first read fails | mended |
| [1545](bugs/bug-1545-holdings-are-stated-in-a-bonds-old-unit.md) | the gateway states holdings in a bond's old unit | mended |
| [1546](bugs/bug-1546-a-killed-gateway-rejects-a-timely-link.md) | a killed gateway rejects a link that came in time | mended |
| [1547](bugs/bug-1547-a-repeat-failed-like-a-refusal-without-the-agent.md) | with the agent down, a repeat failed like a refusal | mended |
| [1548](bugs/bug-1548-open-links-slow-the-whole-gateway.md) | open linked trades slow the whole gateway | mended |
| [1549](bugs/bug-1549-remarks-swallow-a-line-or-an-amount.md) | a column of remarks swallows a line, or most of an amount | mended |
| [1550](bugs/bug-1550-an-allegement-gives-a-date-that-its-side-lacks.md) | an allegement gives a settlement date that its side lacks | mended |
| [1551](bugs/bug-1551-a-check-passes-a-bucket-that-cannot-be-restored.md) | `bucket check` passed a bucket that could not be restored | mended |
| [1552](bugs/bug-1552-restart-lost-forgets-an-earlier-restart.md) | after two restarts, `restart lost` vouched for heights that the first had undone | mended |
| [1553](bugs/bug-1553-a-restart-bars-the-build-that-all-run.md) | a restart from a backup barred the build that every relay ran, and approved a withdrawn one again | mended |
| [1554](bugs/bug-1554-old-halt-files-count-as-present.md) | `restart draft` counted the halt files of an earlier restart as survivors | mended |
| [1555](bugs/bug-1555-no-restart-from-a-backup-before-the-last-restart.md) | no restart can use a backup that is older than both a handover and an earlier restart | **open** |
| [1556](bugs/bug-1556-archives-lost-stop-random-refs-for-good.md) | after a restart for the loss of the archives, a member with random refs could never send again | **open** |
| [1557](bugs/bug-1557-a-chain-without-a-block-cannot-be-restarted.md) | a migrated chain that stalls before its first block can't be restarted | mended |
| [1558](bugs/bug-1558-a-restart-from-a-ledger-that-offers-no-checkpoint.md) | a restart from a sound backup stalled, since that ledger offered no checkpoint | **open** |
| [1559](bugs/bug-1559-genesis-gave-a-supervisor-an-account.md) | `genesis` founded a network that no relay could start, if a supervisor had an account | mended |
| [1560](bugs/bug-1560-a-quiet-members-export-needs-an-archive.md) | a quiet member's `export --since` needed an archive | mended |
| [1561](bugs/bug-1561-a-linked-trade-within-one-position-needs-no-cover.md) | a linked trade whose leg stays within one position settles with no cover | mended |
| [1562](bugs/bug-1562-a-standbys-final-height-falls.md) | a standby's `tidewater_final_height` falls on an old or empty disk | mended |
| [1563](bugs/bug-1563-restart-lost-vouches-below-an-untraced-list.md) | after an untraced restart, `restart lost` said that an undone transfer stands | mended |
| [1564](bugs/bug-1564-no-restart-while-an-operator-replaces-its-key.md) | no restart could be signed while an operator's `replace-key` was half done | mended |
| [1565](bugs/bug-1565-a-backup-bars-a-reinstated-operator.md) | a backup's old suspension barred the only operator from signing a restart | mended |
| [1566](bugs/bug-1566-a-restart-drops-a-waiting-set-operators.md) | a restart from a backup dropped a waiting `set-operators`, whose receipt stood | mended |
| [1567](bugs/bug-1567-a-halted-validator-refuses-a-carried-restart.md) | a node or a desk that knew only part of the carried handovers refused the restart | mended |
| [1568](bugs/bug-1568-a-receiver-cannot-renew-an-unproven-receipt.md) | after an untraced restart, receipts that were fetched afresh were unproven too | mended |
| [1569](bugs/bug-1569-a-limited-approver-could-not-approve-a-joint-trade.md) | a user with only some accounts could not approve a jointly signed trade | mended |
| [1570](bugs/bug-1570-one-relays-clock-made-every-read-stale.md) | one relay's clock made every read of the Go client fail | mended |
| [1571](bugs/bug-1571-a-release-lifted-a-failed-links-hold.md) | an earlier release lifted the hold of a failed link | mended |
| [1572](bugs/bug-1572-void-takes-a-respelt-ref.md) | `void` and `status` took a ref's other Unicode form | mended |
| [1573](bugs/bug-1573-verify-passes-wrong-rows.md) | `verify` passed statements with rows that are known to be wrong | mended |
| [1574](bugs/bug-1574-repeat-fails-as-refused.md) | a repeat failed as if refused, when its receipts' file could not be opened | mended |
| [1575](bugs/bug-1575-old-cursor-gets-half-a-repayment.md) | from a cursor of release 0.3, an export could give half of a repayment's supply | **open** |
| [1576](bugs/bug-1576-the-audit-passed-a-refused-hold.md) | the audit of feeds passed a hold that was refused for lack of room | mended |
| [1577](bugs/bug-1577-a-log-restored-in-place-paid-twice.md) | a log that was restored in place paid twice | mended |
| [1578](bugs/bug-1578-a-backup-from-before-the-upgrade-paid-twice.md) | a backup from before the upgrade paid twice | mended |
| [1579](bugs/bug-1579-the-first-orders-rejection-returned-paid-bonds.md) | the first order's rejection returned bonds that the second paid for | mended |
| [1580](bugs/bug-1580-a-draft-of-an-unpaid-unlock-crossed-no-release.md) | a draft of an unpaid unlock crossed no release | mended |
| [1581](bugs/bug-1581-a-renewal-voids-a-settled-trade.md) | the renewal voided a trade that had settled | mended |
| [1582](bugs/bug-1582-a-renewal-voids-another-ref.md) | the renewal voided another ref, if a ref ended in a space | mended |
| [1583](bugs/bug-1583-a-gateways-release-lifts-the-later-hold.md) | a gateway's release, sent again after a restart, lifted the later hold | mended |
| [1584](bugs/bug-1584-a-renewal-holds-a-released-trade.md) | a later renewal held a trade that had since been released | mended |
| [1585](bugs/bug-1585-a-cosigners-hold-gets-no-caution.md) | a cosigner's hold got no caution, if the kept chain lacked the trade | mended |
| [1586](bugs/bug-1586-a-store-error-passes-for-a-sound-checkpoint.md) | a store's error made a given-up checkpoint count as sound | mended |
| [1587](bugs/bug-1587-lost-signatures-keep-archives-repairing.md) | archives stay `repairing` for good if every copy of a block's signatures is lost | **open** |
| [1588](bugs/bug-1588-void-needs-the-whole-history.md) | `void` needs the member's whole history | mended |
| [1589](bugs/bug-1589-a-doubted-unit-lets-a-contradictory-request-through.md) | a doubted unit let a contradictory request through | mended |
| [1590](bugs/bug-1590-the-gateway-signs-an-earlier-release-after-a-link-has-failed.md) | the gateway signs an earlier release after a link has failed | mended |
| [1591](bugs/bug-1591-a-release-to-send-later-never-lifts-a-failed-links-hold.md) | a release to send later never lifts a failed link's hold | mended |
| [1592](bugs/bug-1592-the-gateway-takes-a-respelt-message-id.md) | the gateway took a respelt BizMsgIdr or CmonId | mended |
| [1593](bugs/bug-1593-a-rejection-that-names-two-orders.md) | a rejection that named two orders returned the bonds | mended |
| [1594](bugs/bug-1594-a-live-backup-sent-orders-again.md) | folders from a live backup sent orders again | **open** |
| [1595](bugs/bug-1595-a-restart-approves-a-dropped-relay-again.md) | a restart from a backup approves a dropped relay again | mended |
| [1596](bugs/bug-1596-a-hold-waits-behind-rationed-payments.md) | a rationed member's hold came too late, and its deliveries missed the cut-off | **open** |
| [1597](bugs/bug-1597-a-new-suspension-passed-for-a-repeat.md) | a new suspension passed for a repeat | mended |
| [1598](bugs/bug-1598-the-advice-for-a-repeated-cancel-was-refused.md) | the advice for a repeated `cancel` was refused | mended |
| [1599](bugs/bug-1599-void-lines-of-a-second-key.md) | a second key's `VOID` line passes a joint trade | mended |
| [1610](bugs/bug-1610-a-transfer-did-not-wait-for-a-held-lock.md) | in a backlog, a transfer was refused for lack of the bonds that a held lock was to deliver | mended |
| [1650](bugs/bug-1650-a-restored-archive-has-part-of-a-volume.md) | a restored archive could not serve the blocks of its last volume | mended |
| [1710](bugs/bug-1710-a-late-copys-rejection-returned-paid-bonds.md) | a late copy's rejection returned paid bonds | mended |
| [1711](bugs/bug-1711-a-snapshot-and-a-restart-pay-twice.md) | an agent that is restored from its volume's snapshot can pay twice | **open** |
| [1712](bugs/bug-1712-a-forgotten-second-order.md) | with the log and the folders both lost, the first order's rejection counts | mended |
| [1730](bugs/bug-1730-a-limited-users-void-passes-a-withheld-trade.md) | a limited user's `void` passes a trade that is withheld from her | mended |
| [1731](bugs/bug-1731-a-cancelled-sweep-was-not-renewed.md) | given an export, the renewal left out a cancelled or held sweep | mended |
| [1732](bugs/bug-1732-a-caution-had-a-trade-paid-twice.md) | a caution told a desk to instruct anew a trade that then settled again | mended |
| [1733](bugs/bug-1733-a-renewal-named-a-ref-twice.md) | after a second restart, a renewal named a ref twice | mended |
| [1734](bugs/bug-1734-a-repeat-gave-up-in-a-backlog.md) | a repeat gave up in a backlog, though its caller still waited | mended |
| [1770](bugs/bug-1770-one-retry-has-its-envelope-sent-again-and-again.md) | one retry has its whole envelope sent again and again | mended |
| [1771](bugs/bug-1771-a-slow-block-has-copies-batched-again.md) | a slow block has copies batched again | mended |
| [1772](bugs/bug-1772-slow-votes-turn-desks-away.md) | slow votes turn desks away | mended |
| [1775](bugs/bug-1775-later-rows-overtake-a-hold.md) | a file's later rows overtake its hold | mended |
| [1785](bugs/bug-1785-every-link-is-polled-for-congestion.md) | every link is polled for congestion | mended |
| [1786](bugs/bug-1786-rows-wait-at-the-desk-while-votes-are-slow.md) | rows wait at the desk while votes are slow | mended |
| [1790](bugs/bug-1790-an-authorisation-lacks-its-approver.md) | an authorisation silently lacks its approver | mended |
| [1791](bugs/bug-1791-the-audit-passes-a-relay-that-never-catches-up.md) | the audit passes a relay that never catches up | mended |
| [1795](bugs/bug-1795-a-repaired-validator-stayed-shed.md) | a repaired validator stayed shed, and the chain then stalled for good with 70% | mended |
| [1796](bugs/bug-1796-a-flood-in-a-stall-makes-huge-blocks.md) | one member's backlog from a stall makes huge blocks | **open** |
| [1797](bugs/bug-1797-many-relays-find-a-hung-proxy-late.md) | many relays find a hung proxy late | **open** |
| [1802](bugs/bug-1802-a-barred-standby-takes-over.md) | a sound ledger node gave way for good to a standby that may not vouch | mended |
| [1803](bugs/bug-1803-a-vain-try-makes-rows-late.md) | a 3 s restart elsewhere made rows late, if the standby couldn't reach its peers | mended |
| [1804](bugs/bug-1804-a-passage-holds-256-desks.md) | a first machine that passed calls on hung up on desks beyond 256 | mended |
| [1805](bugs/bug-1805-a-standbys-column-shortens-the-handshake.md) | with a column `standby`, a Go desk on a slow line never connected | mended |
| [1806](bugs/bug-1806-desks-cut-from-the-first-machine.md) | a standby is no help when desks can't reach the active first machine | **open** |
| [1807](bugs/bug-1807-a-try-has-no-evidence.md) | a standby that is cut off is still tried, and can make a row late | **open** |
| [1810](bugs/bug-1810-a-gap-became-not-found.md) | a node with a gap said `not_found` for an authorisation | mended |
| [1811](bugs/bug-1811-a-damaged-checkpoint-was-passed-over-in-silence.md) | a damaged checkpoint was passed over in silence | mended |
| [1812](bugs/bug-1812-a-failing-bucket-denies-an-authorisation.md) | an archive whose bucket failed said `not_found` of an authorisation that it had | mended |
| [1813](bugs/bug-1813-no-checkpoint-to-offer-after-a-replay.md) | after a replay, a ledger could have no checkpoint to offer | mended |
| [1814](bugs/bug-1814-a-remote-former-archive-revives.md) | bug 673 remained with a remote ledger node, and a later keeper went unmarked | mended |
| [1815](bugs/bug-1815-urgent-commands-drop-amendments-in-silence.md) | `suspend`, `retract` and `user revoke` dropped amendments in silence | mended |
| [1820](bugs/bug-1820-hold-refused-its-own-member-as-the-targets-sender.md) | `hold` refused one's own number as `--target-sender` | mended |
| [1821](bugs/bug-1821-a-renewal-gave-a-cancel-and-a-void-one-ref.md) | a renewal gave a `CANCEL` and a `VOID` the same ref | mended |
| [1822](bugs/bug-1822-a-file-of-voids-passed-a-trade-that-settled-meanwhile.md) | A file of voids passed a joint trade that settled meanwhile | mended |
| [1823](bugs/bug-1823-a-users-void-succeeded-and-stopped-nothing.md) | A user's void succeeded and stopped nothing | mended |
| [1824](bugs/bug-1824-a-repeated-void-went-by-the-first-ones-receipt.md) | A repeated void went by the first one's receipt | mended |
| [1825](bugs/bug-1825-void-said-that-nothing-had-moved-without-knowing.md) | `void` said that nothing had moved without knowing | **open** |
| [1826](bugs/bug-1826-void-stopped-no-joint-trade-after-a-refusal.md) | `void` stopped no joint trade once an own instruction under the ref was refused | mended |
| [1827](bugs/bug-1827-a-draft-that-changes-a-key-dropped-amendments-in-silence.md) | A draft that changes a key dropped amendments in silence | mended |
| [1830](bugs/bug-1830-a-restart-gave-stake-to-a-namesake.md) | a restart's `--stake` went to every validator of that name | mended |
| [1831](bugs/bug-1831-a-relay-took-a-barred-restart-as-it-started.md) | a halted relay took a restart by a barred operator while its ledger was opening | mended |
| [1832](bugs/bug-1832-keep-kept-the-longer-chain.md) | `--keep` kept the longer chain, if its relay had stopped before the fork | mended |
| [1833](bugs/bug-1833-a-replay-could-start-from-a-lost-chain.md) | `build replay` could start from a checkpoint of a lost chain | mended |
| [1834](bugs/bug-1834-bucket-check-fails-after-a-restart.md) | after a restart from a backup, `bucket check` called a sound bucket damaged | mended |
| [1835](bugs/bug-1835-no-restart-during-a-change-that-no-ledger-has.md) | no restart could be drafted if every ledger was lost during a change of the table | mended |
| [1836](bugs/bug-1836-a-restart-undid-an-upgrade-in-silence.md) | a restart from a backup undid an upgrade, and its signers were not told | mended |
| [1837](bugs/bug-1837-a-later-ending-was-not-noted.md) | a payment that was open, and then cancelled, was paid twice after a restart | mended |
| [1838](bugs/bug-1838-another-users-notes-stopped-a-hold.md) | after a restart, another user's notes stopped a hold | mended |
| [1839](bugs/bug-1839-a-cancelled-sweep-ran-as-a-restart-began.md) | a cancelled sweep emptied its account in a restart's first block | mended |
| [1840](bugs/bug-1840-a-stranger-measured-a-waiting-redemption.md) | a stranger could measure a change of supply that awaited its turn | mended |
| [1841](bugs/bug-1841-a-payment-started-with-a-readers-key.md) | the agent started a payment with a key that could not pay | mended |
| [1842](bugs/bug-1842-a-cut-off-after-the-days-change.md) | a cut-off could be set after the day's change | mended |
| [1850](bugs/bug-1850-a-release-on-its-way-lifted-a-later-hold.md) | a release that was on its way lifted a later hold | mended |
| [1851](bugs/bug-1851-a-waiting-release-was-signed-late.md) | a release that waited for a node was signed late | mended |
| [1852](bugs/bug-1852-a-payment-had-yesterdays-date-after-a-stall.md) | after a stall over the change of day, a payment had the day before as its date | mended |
| [1853](bugs/bug-1853-an-agent-needed-an-archive-for-its-refs.md) | without an archive the agent stopped paying once the ledger had forgotten its first refs | mended |
| [1854](bugs/bug-1854-a-repeated-file-scanned-its-history-many-times.md) | with one relay in reach, a repeated file of open trades took minutes | mended |
| [1855](bugs/bug-1855-serve-reordered-a-hold-and-a-release.md) | `serve` sent a hold and a release of one trade out of order | mended |
| [1856](bugs/bug-1856-skewed-clocks-make-a-first-receipt-late.md) | with clocks at both ends of the tolerance and 30% of stake away, a few receipts are late | **open** |
| [1857](bugs/bug-1857-a-long-listing-waited-for-ever.md) | a listing whose nodes went away after its first page never ended | mended |
| [1858](bugs/bug-1858-honest-nodes-paged-pledges-differently.md) | honest nodes ended a page of pledges at different places | mended |
| [1859](bugs/bug-1859-a-repeated-void-was-forgotten-with-the-first.md) | a repeated void was forgotten with the first | mended |
| [1860](bugs/bug-1860-an-approvers-void-was-undecided.md) | an approver with a prefix and all accounts got status 3 from an ordinary `void` | mended |
| [1861](bugs/bug-1861-an-approver-cannot-void-a-cosigners-ref.md) | an approver's `void` of a colleague's cosigner's ref is undecided, though it has worked | mended |
| [1862](bugs/bug-1862-many-members-with-many-accounts-were-not-rationed.md) | a flood from many members' many accounts was not rationed | mended |
| [1863](bugs/bug-1863-a-slow-standby-never-got-its-turn.md) | a standby that took over 4 s to link was thrown out for ever | mended |
| [1864](bugs/bug-1864-roots-read-took-the-notes.md) | root's `status` took a desk's notes of refusals | mended |
| [1865](bugs/bug-1865-reads-grew-the-notes.md) | each read of events noted the same refusals again | mended |
| [1866](bugs/bug-1866-repeated-voids-made-blocks-slow.md) | repeated voids made a block take seconds | mended |
| [1867](bugs/bug-1867-a-restarts-renewal-leaves-out-a-stand-in.md) | after a restart, `restart lost` didn't renew a void of a ref that was used | mended |
| [1868](bugs/bug-1868-a-failed-void-stops-joint-trades.md) | a user's `void` that fails still stops joint trades under that ref | mended |
| [1869](bugs/bug-1869-a-barred-first-machine-stays-beside-a-released-standby.md) | a barred first machine didn't give way to an approved standby of release 0.3 | mended |
| [1870](bugs/bug-1870-a-later-modification-passes-an-earlier-one.md) | in a stall, a later `MODIFY` of a trade could run before an earlier one | mended |
| [1910](bugs/bug-1910-a-shared-scan-raced-with-its-watcher.md) | a shared scan raced with the inquiry's watcher | mended |
| [1920](bugs/bug-1920-a-holds-face-amount-went-unchecked.md) | a hold's face amount went unchecked if the bond's unit had never been read | mended |
| [1921](bugs/bug-1921-a-statement-of-a-retired-table-was-taken.md) | clients took a statement of positions that a retired table had signed | mended |
| [1922](bugs/bug-1922-a-modified-trade-stopped-failing.md) | a trade that was modified after its cut-off was listed as awaiting its date | mended |
| [1930](bugs/bug-1930-a-payment-sent-again-before-its-funding.md) | a payment that is sent again before what funded it is refused for good | **open** |
| [1940](bugs/bug-1940-restart-lost-promises-a-pause-that-is-not-there.md) | `restart lost` promised 30 minutes that the restart had not given | mended |
| [1941](bugs/bug-1941-trade-matched-in-the-pause-loses-its-claim.md) | a trade that was matched again after a restart lost its market claim | mended |
| [1960](bugs/bug-1960-a-returned-locks-principal-was-confirmed-twice.md) | the gateway confirmed the principal of a returned lock twice | mended |
| [1961](bugs/bug-1961-a-carried-validator-was-unknown-to-the-roster.md) | a validator that a restart had carried could not be shut out, or return from a lost disk | mended |
| [1962](bugs/bug-1962-a-claim-that-settled-at-once-was-not-announced.md) | a claim that settled as it was raised was never announced | mended |
| [1963](bugs/bug-1963-the-forecast-paid-a-coupon-of-a-repaid-bond.md) | an issuer's forecast paid a coupon of a bond that will have been repaid | mended |
| [1964](bugs/bug-1964-the-forecast-had-a-claim-that-is-never-raised.md) | the forecast had a market claim that is never raised | mended |
| [1965](bugs/bug-1965-a-line-that-was-open-again-counted-as-refused.md) | after a restart, a line that was open or settled counted as refused | mended |
| [1966](bugs/bug-1966-an-opening-that-went-ahead-left-no-copy.md) | a payment could pass the opening of its account | mended |
| [1967](bugs/bug-1967-an-ousted-operator-replayed-its-appointment.md) | after a restart, an ousted operator could hand in its old appointment again | mended |
| [1968](bugs/bug-1968-an-observer-never-reached-a-standby.md) | an observer never reached a standby | mended |
| [1969](bugs/bug-1969-a-late-agent-dates-a-payment-on-a-closed-day.md) | a late agent dates its payment on a closed day | **open** |
| [1970](bugs/bug-1970-bucket-check-fails-for-a-volume-that-was-given-up.md) | after a restart, `bucket check` fails for a volume whose end was given up | **open** |
| [1971](bugs/bug-1971-a-later-validators-standby-has-no-address.md) | the standby of a validator that joined later has no address | **open** |
| [1980](bugs/bug-1980-later-refs-lost-their-place-in-a-repair.md) | later refs lost their place during a repair | mended |
| [1981](bugs/bug-1981-a-chain-of-afte-takes-a-block-each.md) | a gateway sends a chain of `AFTE` instructions one a block | **open** |
| [1982](bugs/bug-1982-trades-lists-the-priority-as-signed.md) | after `modify`, `trades` lists the old priority and `partial` | **open** |
| [1983](bugs/bug-1983-a-hold-that-goes-ahead-cancels-the-release-behind-it.md) | in a busy night, a desk's hold can cancel the release that it gave right behind it | **open** |
| [1984](bugs/bug-1984-a-keyless-repeat-named-no-restart.md) | after a restart, the repeat of an open trade without a key was undecided for good | mended |
| [1985](bugs/bug-1985-a-first-statement-lacked-movements.md) | a new gateway's first statement lacked movements of the period that it stated | mended |
| [1986](bugs/bug-1986-an-observer-follows-one-relay-twice-after-a-stall.md) | after a stall, an observer can follow one relay at both of its addresses | **open** |
| [1987](bugs/bug-1987-a-slow-archive-among-liars-repairs-slowly.md) | a slow archive among liars repairs slowly, and gives no old receipt meanwhile | **open** |

| What no design can mend | |
|---|---|
| [limit-a-quorums-clocks](limit-a-quorums-clocks.md) | Limit: clocks that go wrong together look like clocks that are put right together |
| [limit-copies-of-a-block](limit-copies-of-a-block.md) | Limit: a block can't be on more stake than an outage leaves |
| [limit-ledger-nodes-that-fail](limit-ledger-nodes-that-fail.md) | Limit: only so many ledger nodes can fail beside an outage |
| [limit-lost-records](limit-lost-records.md) | Limit: a third of stake that has forgotten its votes can't safely resume |
| [limit-priority-in-a-large-circle](limit-priority-in-a-large-circle.md) | Limit: no quick search finds every set that would cover a trade with priority |
| [limit-retired-keys](limit-retired-keys.md) | Limit: a retired table's keys look like the table |
| [limit-slow-new-relays](limit-slow-new-relays.md) | Limit: a change can't wait for every new relay |
| [limit-snapshots-of-a-machine](limit-snapshots-of-a-machine.md) | Limit: a machine can't tell that all of it was rolled back |
| [limit-started-with-a-wrong-date](limit-started-with-a-wrong-date.md) | Limit: a validator whose date goes wrong while the quorum needs it |
| [limit-the-chains-time](limit-the-chains-time.md) | Limit: the chain's time can lag behind the clock |

