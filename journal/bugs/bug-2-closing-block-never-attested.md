# Bug 2: the chain stopped for good on a closing block that could not be attested

**Found by.** The review of consensus, and the review of storage.

**How it showed.** Nothing was confirmed again, with 70% or even all of the stake honest and connected. Restarting everyone didn't help.

**Cause.** While the tip is a closing block above iteration 0 with no seal, no iteration opens. A validator requested the emergency block only once that tip was attested, and that may never be.
The Lock rule bars those who ratified a child of a higher rival, and a validator that has lost its disk may not sign below its floor. The others then waited for ever, and neither group was a quorum.

**Fix.** The wait ends after `attestationWait`, which is 3.9 s by default, and the validator requests the emergency block. No signing rule changes: anyone may sign Request at any time.

**Cost.** On a network so slow that an attestation takes longer than that, a height may end empty where it would have waited.

**Test.** `TestATicketsClosingBlockThatCannotBeAttestedDoesNotStopTheChain`, `TestAValidatorThatRejoinsAfterATicketsBlockCountsInTheQuorum`, `TestAHeightEndsThoughItsParentCanNeverBeAttested`, `TestTheChainResumesAfterAPowerCutOnATipThatCanNeverBeAttested`

`tidelab sim --rivals` adds the delays that found it, followed by an outage, and the loss of a validator's directory without its ledger node's. Without the fix, 4 of its first 30 seeds stop for good: `TestRivalClosingBlocksBeforeAnOutageBreakNoPromise`.

## Every wait, and what ends it

This is an argument from reading the code, and no machine has checked it. Assume that an honest quorum is connected and has its records, and that enough of its ledger nodes work and agree.
Repeats and Syncs bring all of them to the best tip that any of them has, since each saved its tip with its last vote. That tip can only rise, or fall to a lower iteration, which it can do only so often.

The rule to keep is that **a wait for a certificate needs a timeout unless every honest validator may still sign for it.**

| A validator waits | In | Until |
|---|---|---|
| for the height to open | `nextSlot` | an interval after it entered the height, at the latest |
| for the tip's seal or attestation | `isSealSpoilt` | `sealWait` after the attestation, or `attestationWait` without one. It then signs Request. No other step waits for Attest or Seal, which are the votes that the rules may forbid for good |
| for a sequential iteration | `pacemaker.advance` | `T` |
| for a candidate's turn, or its own | `mayBack`, `nextTurn` | a fixed time after emergency mode opened, or the first candidate came |
| for a validated block to win | `isRatifying` | `T` after the last was chosen. Each is chosen once, and a wave has at most two for each proposer |
| for its ledger node's selection or verdict, for stragglers, or for a block's date to be right | `propose`, `validate`, `startsTooSoon`, `isMisdated` | the wave runs out, for which the pacemaker asks none of them. The emergency block has no contents, no transition and its parent's time |
| for a block that is dated ahead | `isEarly` | an interval after the last block of transfers |
| for a Request certificate | `keepPace` | everyone's wave has run out. No rule forbids Request, and it names no parent. A Sync brings a later wave's certificate. If a power cut has lost that, the waves are gone through again |
| for the emergency block | `ratify` | the next wave. Once may forbid it to one who ratified the emergency block of another parent, but each wave has a new iteration. Lock never forbids a child of one's own tip, which is no higher an iteration than any that one attested. Seal forbids nothing above the tip |
| for the closing block, with no timeout | `ratify`, `vouchForResults` | it is ratified. Lock and Seal are as above. Once forbids it only after another closing block of the same parent, which takes ledger nodes that disagree, and relays then retry at a higher iteration (bug 7). A lost Execute vote is repeated, or signed again |
| for the tip's header, a block's lists, or the change | `Missing` | a peer answers. It asks for ever, and each who ratified a block saved it first |
| for its ledger node to execute the tip | `vouchForResults` | the batches come from those who signed Check. If all of those have lost them, [no timeout can help](../../docs/security.md#who-checks-what) |
| to sign after a start | `decideAdmission` | its nonce is in a block, or the chain has stood still for `readmissionWait`. Without a record it counts as offline |
| for a final block | `finalize` | a later block is sealed. Nothing waits for this but desks. Iteration 0 can always be sealed, and a seal that is spoilt leads to an emergency block, which has a rival only if a proposer's block was validated first |
