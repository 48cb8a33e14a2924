# Protocol version 4

**Problem.** Netting, cosigners' refs, announced keys, zones and units all change outcomes or signed bytes. The ledger knew only "version 2 or not", as the boolean `OldRules`.

**Decision.** All of them share version 4. The ledger's rules read the version as a number, `Protocol`. An instruction says which version its fields need in one place, `NewestField`, which admission, execution and `naive` all ask. A new field is announced by bytes that version 3 finds malformed, so old and new builds skip it alike until the upgrade.

**A recording came first.** `record-version3.sh` made a network with `76608ced`: a repo, links, a claim, a pledge, a user, drafts, a backlog of 6,000 trades with two priorities, a standby, a bucket, an observer and a gateway. One test opens it, has an empty observer execute every block again, upgrades it under load, and fails over to the standby. It takes 31 s. Its homes keep their recorded ports, and move to a random loopback address so that tests can't collide.

**What we had not expected.** The first version is part of a chain's id, and so of every draw. With no rule changed, five seeded tests went another way. Three then failed, and showed that bugs 272, 522 and 689 reach further than we had thought. We kept each test's first draws, by starting it in version 3, and added the new draws as tests that are expected to fail. The seeds of bugs 733 and 734 stopped reaching their bugs, first by the id and then, in version 3 too, by new messages. So a seed is a weak record of a bug: each still needs a test that builds its case directly.
