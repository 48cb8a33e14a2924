# Relays: one backbone for votes, batches and signature checks

*Partly superseded by [roles](roles.md): relays now hold 75% of stake, and alone keep the ledger and propose.*

**The problem.** The starting design had three kinds of role, each sampled by stake:
16 collectors with a connection to every validator, relays for batches, and committees that
check signatures. Three things about it looked bad on paper, all at the moment we care about.

1. The 16 collectors hold about 13% of stake and can vanish together. Widening then means
   2,000 TLS handshakes at each new collector, in the middle of an outage.
2. A validator could skip desks' signatures only when the committee's signers held a third of
   all stake, which stops being so just when the largest validators go. At 4,500 signatures a
   second that is about 0.1 core on every validator, twice the whole budget.
3. A proposer would need connections to some 180 committee members, different at each height.

**What we did.** One static set, the *relays*: the largest validators that together hold a
quorum, and at least one validator in 16. On a table shaped like Solana's that is about 130 of
2,000. They are fully meshed; everyone else is a *leaf* with four uplinks.

- Any two-thirds of stake that is online includes relays that hold a third. So the backbone
  can't vanish while the chain could still move, and there is no membership to agree on.
- Any quorum includes an honest relay. So if relays alone check desks' signatures, no ratified
  block has a bad one, whoever is offline. `spec/checks/relays.smt2` proves it.
- Collectors are relays, so they change at every height and widen over warm connections.

**What it costs.** A leaf's vote takes one more trip, and relays check each vote before they pass
it on. They check with random weights: a plain sum would let two leaves send wrong signatures
that cancel, and get their honest relay blamed when a collector used only one of them.

A flat table is the bad case. With 2,000 equal stakes there are 1,334 relays, each with 1,333
connections and every signature to check. Tidewater is for uneven stake.

**Considered and not built.**
- *Relays add up their leaves' votes.* Each leaf reports to four relays, so the sums overlap and
  can't be merged, unless certificates carry multiplicities and every verifier learns about them.
- *A backbone that follows the roll call.* It needs agreement on who is present exactly when
  there is none.
- *Leaves that neither hold nor execute blocks.* The same quorum argument allows it, but most
  validators would then validate nothing and could serve no desk.
