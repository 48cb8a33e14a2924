# The validator and its ledger node as two processes

Once [votes waited for no ledger](../docs/specification/protocol.md), the ledger still lived in the validator's process. So a relay could not vote until its ledger had opened, which takes seconds with a million positions.
A crash, an alarm or a lack of memory in the ledger took the vote with it. The process with the vote key parsed whatever desks sent. And a change of role was the engine's most tangled part:
five flags, a count of uses, and two API servers that took turns on one listener.

Now a relay's ledger node is a second process. Only the ways that we chose were built. The others were set aside by argument.

## Who starts it

| Way | Why not |
|---|---|
| Two systemd units | Every leaf would run an idle ledger node, or growing into a relay would need its operator. |
| A supervisor above both | A third process on every machine, and one more link to tell it what the table says. |
| **The validator starts it** | It is the one that knows the table. The price is that a ledger node dies with its validator, and opens its ledger again. |

## One life, one link

A ledger node could have outlived its link, and waited for the validator to come back. It would then need a state in which it has a ledger and no validator, must answer nobody, and may find that it has another
index or another role when the link returns. Instead it ends with the link. A change of role closes the link too, so a ledger node has one role for its whole life. Between two machines that costs
one opening of the ledger for each broken connection, which is why the link gives the other machine ten seconds before it gives up.

For the same reason it keeps no handovers and reads no key file. The validator sends those first on every link, so a new network key needs no step on the second machine.

## Where desks find it

We first meant to give the ledger node an API port of its own, beside the validator's. But every client, the console and outside scripts take the one `api` address of a validator for two things:
to settle, if it is a relay, and to ask for its status or for handovers, whatever it is. A desk that has slept through changes depends on the second. Two addresses would have changed all of them.

So the ledger node listens at that address, and the validator listens there only while it is no relay. No client changed. A relay's vote key is also out of desks' reach that way, which a second port would not have given.
The price is that nothing answers there while a ledger node opens or restarts. Desks then fail over at once, and operators ask the validator's own port.

Ledger nodes do have a port of their own for each other, so no vote shares a connection with a batch. It is three above the validator's unless another is published, so a leaf that grows has nothing to publish.

## A final height that never falls

A validator's nonce shows that *its* disk is current. It says nothing of a ledger node that restarts alone, on an old disk, an hour later. Drawing a nonce for each ledger node would have made every restart wait for a block.
Instead a ledger node reports no height above the one that its validator knows to be final, and the validator's own knowledge never falls while it runs. So the height that it gives a new ledger node covers all that earlier ones reported.
For that to cost no retries, the validator's standing is sent without waiting for its disk, ahead of the certificates. It holds no signature, so it need not wait.

The simulator has three new faults for this: a ledger node alone is killed, is paused, or loses its directory. Its judge holds whichever process has the desks' address to one rising height.

## What we had wrong

- **A validator that learnt of a final block from its ledger node didn't announce it.** In one process the ledger had done that. With a lost signing record on a stalled chain, the validator then stayed at "height 0 of 5" for ever,
  and never told its operator about `override-record`. `TestACorruptSigningRecordStopsTheSigningUntilOverridden` found it.
- **The validator didn't notice that the other machine had gone.** Keep-alive probes only an idle connection, and a validator always has something to send. With the cable pulled between two network namespaces, the ledger node
  stopped after 10 s, while the validator said that all was well until the cable was back. Unacknowledged data now has the same limit.

## What it doesn't do

- On one machine both processes run as one user, so a ledger node that has been taken over could read the key's file. Only two machines prevent that.
- A ledger node has its validator's network key, so it could pose as the validator on a link, though it could sign no vote. And the validator signs Check and Execute on its word.
- The validator says that it is ready for a version if its own build supports it. On two machines, the operator must see to the other build.
- On the bench an attacker runs both in one process, since it needs the wires of both. The simulator's attackers have two, as everyone does.
