# Bug 655: a refused restoration took an operator's seat, and some operators could not be restored

**Found by** an independent model-run test of the fix of bug 472.

**How it showed.** `restore-key` under a voided ref was refused, after it had put the announced key in the table. Of two operators who had lost their keys, only the first was restored. None was while another operator was suspended. A repeated `cosign --submit` overwrote the list's draft.

**Cause.** Three places each had their own idea of whether a list was needed and possible: the command, the ledger's restoration, and its check of lists.

**Fix.** One count, `amendments.Approvers`, and one judge.

- A list may leave any seat as it is, if its reliable operators reach its threshold. A restoration waits for the table exactly if the table's do. So the list that it waits for is always one that the ledger takes.
- A restoration that lacks only its seat gets no outcome and keeps its ref, and relays say why. The command sends the restoration first, and a list only when it is told to. It predicts nothing.
- An objection retracts a waiting list with the announced key. A draft of the same list is left alone while its approvals count.

Looking the ref up first was weighed. A cosigner can't, and that would have missed an expired draft and a key that the member has had before. Going back to the list after the restoration would have reopened bug 472.

**What stayed in version 3.** The list and the restoration are two steps, since leaves take only the operators' own approvals. An objection or a void after the list has started leaves the announced key in the table. The list reaches its threshold without that seat, and the command says that `set-operators` must give it back.

We tried having the objector take its seat back alone, with an amendment for its own key. That is refused, since it needs the signature of the key in the table. Validators and clients check that without a ledger, so they can't be shown an objection. Refusing the late objection would give the member's assets away. Meanwhile the ledger counts no approval by the announced key.

**Cost.** One more round trip to the relays. In version 3 a list can keep a suspended operator.

**Test.** `TestAnyKeysThatAreLostAfterAnySeriesAreRestored`, which finds the second fault at seed 0, `TestOnlyARestorationThatLacksNothingElseAwaitsTheTable`, `TestAnObjectionRetractsAWaitingListWithTheAnnouncedKey`, `TestARestorationThatIsRefusedTakesNoSeat`, `TestARestorationThatIsRefusedAfterItsListSaysWhatIsLeft` and `TestTheDraftOfAnOperatorsRestorationWaitsForTheTable`. The seeded series no longer reinstate anybody before a restoration, or leave anybody out of its list.

## Version 4: the list waits for the restoration

The list is still accepted first, so a restoration can't leave the lost key in the table. But no change takes it until the restoration has settled. So an objection always finds the list waiting, and retracts it. The table never has a key that its member didn't get.

We weighed three other ways. A restoration that carries its list would be atomic, but changes the instruction's bytes, its draft and both verifiers. An epoch that remembers the former key would let a lost key sign for leaves. Restoring first would reopen bug 472.

**Cost.** While such a list waits, the operators' other changes of the table are refused, with the reason. To queue them behind it would have delayed an urgent `set-stake` in silence. After the restoration, a list can still be retracted in the seconds before it starts, as any list can. `restore-key` waits for the start, and otherwise prints the `set-operators` that is needed.

**Test.** `TestAnOperatorThatObjectsLateKeepsItsSeat`, unchanged but for its mark, and the others in `announced_keys_test.go`. The seeded series play both versions.
