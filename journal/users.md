# Users and four eyes

## The problem

One key could empty every client's account, and the gateway and the reporting job both needed it. [docs/specification/users.md](../docs/specification/users.md) has the rules that we chose.

## Decisions

**A gate in front of the ledger.** A waiting instruction could have been a kind of hold. It would then match, bind the counterparty, and touch netting and the clock. As a gate it needs no change there, and covers every kind alike: an approved instruction is executed as if it had just arrived.

**Two of three roots is an approval too.** The draft let one member sign an instruction several times. That changes the rules for signers, envelopes, drafts and authorisations, in two languages. Approvals already gather consent, and work offline from a receipt. The price is one more block.

**A user's number comes from its key.** The draft numbered users in order. But a key file must hold its number before the user is added, and an offline root can't know the next. Twenty bits fit a three-byte varint. Among 1,000 users a new key clashes once in 1,000 tries, and is then refused. One key can't be both pairs of eyes.

**Limits count what leaves, on both legs.** A limit on cash alone lets a user sell any bonds for a cent. So an asset without a limit needs approval. Other ways round that we closed:

- releasing a large trade that someone else has held counts as giving it;
- a matched buyer pays the seller's amount, so a thousand purchases for a cent could each pay the tolerance. That is counted too;
- new rights keep the day's totals;
- a cosigner answers for its own side. The draft refused it with `over the user's limit`, but a holder can only cosign a withdrawal, so it waits instead.

A refused instruction still counts towards the day. To give it back would mean following every trade to its end, and the error only asks for an approval too many.

**An approval's ref is fixed by the terms, the height and the key.** An authorisation must find the approvals years later. A new index or a field in every later leaf would do it. With fixed refs the archive's index of refs does, at one lookup for each key that has ever approved.

**Revoking reuses the members' counter.** Each trade already notes how many revocations it has seen. Only if that differs do we read its signers, so a trade has no new field.

**A user with some accounts gets no statement.** Statements and books are one hash over all of a member's positions. A hash for each account would be paid for at every checkpoint. Its feed has the other outcomes as hashes. The client accepts that only from a user's key, and only once nodes with a third of stake have withheld something, or one liar could hide outcomes from anyone.

## What was wrong at first

- A user could read a colleague's receipt by signing a guess at its terms, since "I signed it" was judged on the guess. The test that puts every call to every kind of user found it.
- An `APPROVE` under the wrong ref was refused, and so used that ref. A stolen root could have used up the other roots' approvals of its own revoking. It now gets no outcome.
- Any ref that began with `~` was open to every user, as unguessable. The gateway's are hashes of message ids. A user's made-up refs now end in its number.

A review by someone who had not written the rules, on running networks, found these:

- An offline approval was turned away with `CHECK_HISTORY` once the ledger had forgotten the refs of its time, and signing again could not help. To reserve each root's ref would have drawn on a quota that any user can fill. The waiting instruction now vouches for those refs.
- A release that waited, was overtaken by a confirmed hold and was then approved, let the trade settle. A hold now cancels it. An approver also saw only the ref of what it was releasing.
- An operator's own key could still approve amendments after its roots had revoked it.

## Cost

All on two cores of a busy machine, by turns.

`BenchmarkUsers` times the ledger alone, with 180 senders in random order and 1.5 signers a transfer. A transfer took 2.61, 2.60 and 3.29 µs with members' own keys, and 2.97, 3.44 and 3.88 µs with users that have four limits.
The floor is one cached lookup and two additions for each signer, perhaps 0.05 µs. By the profile, nearly half of the cost is two searches of a tree for each signer. We left that, since it is about 1% of a node's work.
At first every member that had a user was in the tree of policies, and searching it took about 0.4 µs of each transfer under an own key. Keeping the counts of users apart took that search off the profile.

For whole nodes, `tidelab bench --attach` played 150,000 transfers of 180 uneven members at 6,000 a second (`--validators 4 --stake equal --busy-members --seed 4901`). The directory had the members' own keys, or a limited user's for each. The four ledger nodes' processor time, the bench's reading back included:

| Keys | Seconds |
|---|---|
| Own | 25.4, 26.2, 25.8 |
| Users' | 25.3, 28.8, 27.0 |

The medians differ by 4.8%, and the worst pair by 9.6%. Most of that is noise: 0.6 µs a transfer would be 1.4%.
