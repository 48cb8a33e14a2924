# Bug 112: a poll outvoted right clocks, and a day that had ended stayed open

**Mended in protocol version 4,** where every submission must give its sending time: the header `Tidewater-Sent-At`, or `sent_at_ms` in `Settle`. The node then holds back what the clients always have, by the same function, `access.Moment.HoldUntil`. A signature of the last half second waits for nothing, so the header no longer costs a block. An older one waits until the chain is within the tolerance of its sending, and what has expired until the chain has passed its expiry. `Settle` answers `ask_again` and doesn't wait, so that one old envelope holds up no other.

The time can't be in the signed body, since a kept body would keep its time too. So a faulty relay can ignore it, which is listed as a limit. Version 3 still takes a call without it, for the clients of release 0.2, and heeds the `fresh_until_ms` that those print. `--sign-only` no longer prints that, or looks whether its output is a pipe.

`TestNothingIsBackdatedThoughEveryClockButTheCallersIsSlow` and `TestOnlyVersion3TakesASubmissionWithoutItsTime` test the node. Of the two tests that were expected to fail, the simulator's now gives the time and passes. The other ran validators without an API, where no time can be given, and the first of these replaces it. The two tests of what `--sign-only` printed went with that field. The rest of this entry is how things stood before.

**It was open** for a program that calls the API itself, with an old signature and no dispatch. Its bytes are those of an instruction that was sent in time, so only the clock of the relay that takes them can tell. To demand a dispatch would end plain calls, and drafts that are submitted with no key. `TestAnOldSignatureWithNoDispatchDoesNotSettleAfterItsExpiryAtARelayWithASlowClock` showed that. What is left of it is [bug 1467](bug-1467-a-faulty-relay-ignores-the-sending-time.md).

**Why those two must fail.** Take two runs. In the first, all clocks are right, and a desk sends at time T what expires at T + 10 s. In the second, everything happens a minute later, every clock that the deciding validators hear is a minute slow, and the desk sends the same bytes. Each of those nodes gets the same messages at the same readings of its clock, so it acts alike in both. The first run must settle, and so the second does, 50 s after the expiry. Only something that the desk adds as it sends can tell them apart. Neither test's desk adds anything, and in the second the right clock that would make a third of stake is cut off.

**With `--sign-only` and curl,** that something is the header `Tidewater-Sent-At`. The node takes nothing until a final block is later than it, and reads no clock of its own for that. The manual's command has it, and what `--sign-only` prints is refused without it after 10 s. That refusal goes by the node's clock, so it can't stop the case above, but it stops a script that keeps requests on its first ordinary day. To sign with `--send-later` by default would have left curl unable to send at all, and to demand the header always would have broken the safe scripts, which pipe. The header costs up to a second and a block, and a faulty relay can ignore it. `TestAKeptRequestDoesNotSettleAfterItsExpiryThoughAllOtherClocksAreSlow`.

A request that is printed to a file or a terminal is now stale from the start, so no clock decides about it: it needs the header, and with that it is safe. That costs the header in scripts that write a file and send it at once. What is left of this way is a request that is kept through a pipe, as in a shell's variable, and sent without the manual's header. The command can't tell that from a pipe to curl.

An independent model-run test found two faults in the header's first form. The last release's nodes refused the new field, so it is now printed only from protocol version 3, and version 2 has no such default. And a call could take its whole wait twice. `TestACallThatGivesItsTimeWaitsNoLongerThanItAsks`.

**Otherwise mended** by [the signing time, the dispatch and the client's withholding](../signing-time.md). What follows still holds of blocks' dates, but no longer of what a client sends.

**Known issue.** If over two-thirds of stake has equally wrong clocks, as when all machines were paused together, the first clocks that are put right are outvoted by a poll. What is sent can then count as before a day's end that has passed, and such a relay doesn't hold back what has expired (the clients still do). If the wrong clocks are fast, blocks can be dated further ahead. That lasts until those validators hear that over a third of stake is right: usually a block or two, some minutes for a leaf that fast clocks outvoted, and for as long as the rest of that third is cut off. So after such a pause, set all clocks right before desks send again. Restart a validator that says that it goes by a poll though its clock is right.

**Found by.** A review of the fix for bug 73.

**How it showed.** Six validators were paused over a day's end. The clocks of 30% were put right, and 5 s later those of another 20%. Nobody lied, and half of all stake had right clocks. A transfer that was sent then was dated on the day that had ended.

**Cause.** The [poll that corrects a wrong clock](bug-73-wrong-clocks.md) can't tell the first clock that is put right from one that has gone wrong. Only a new quorum undid a correction, and a validator that doubts a jump signs for no time.
So where a third of right clocks used to stop backdating, it took up to two-thirds.

**Fix.** A pollster whose machine's clock is later than the time that it goes by [objects](../../docs/specification/protocol.md#polling-the-clocks). If the machines of over a third of stake have reached its time, everyone goes by its own clock again.
An objection can only bring a validator back to its own clock, so it needs nobody to be honest.

That fix missed the mirror image. Fast clocks of 70% outvoted right ones, which still dated and judged blocks an hour ahead after half of all stake was right. Now any poll that over a third signs undoes the bound that it contradicts,
and a pollster that was corrected forwards polls for its machine's time. An objection also undid both bounds, and so could set a slow clock back that it said was not late enough. Now it undoes only the upper one.
And a pollster left its own question out of its poll, so the only relay with a right clock stayed outvoted for good.

If only leaves had been outvoted by slow clocks, and the relays that were put right had been restarted, nobody objected, and the day stayed open. Now a pollster also objects when a block of a day that has ended is ratified.
And an objection went only to those who had asked that pollster, for which a leaf could wait for minutes. Now it goes to all.

What is left [can't be mended](../limit-started-with-a-wrong-date.md#what-a-correction-must-assume) unless one fast clock may again stop all transfers in an outage. It arises only just after the assumption about clocks has failed, when the slow clocks could backdate by themselves,
or if a corrected machine stands still and nobody sets its clock. We keep the polls, since one wrong clock is far likelier than either.

**Cost.** A flag in a poll. A pollster whose clock is wrong corrects nobody, and polls whenever it is its turn. Objections took the place of other polls, which caused [bug 148](bug-148-objections-left-no-poll-for-a-jump.md). An objection that succeeds sends about 400 bytes to every validator, and a faulty pollster can make one in each turn. Liars who hold over a third together with the wrong clocks can undo their correction, but could have prevented it as well.

**Test.** `TestRightClocksThatAPollOutvotedCountAgainOnceTheyHoldAThird`, `TestRightClocksThatFastOnesOutvotedCountAgainOnceTheyHoldAThird`, `TestAnObjectionUndoesACorrectionOnlyIfAThirdOfStakeContradictsIt`, `TestARelayThatAPollOutvotedCountsAgainThoughNoOtherRelayIsRight`, `TestLeavesThatAPollOutvotedCountAgainThoughNoRelayWasOutvoted`, `TestAnOldObjectionUndoesNoCorrection`, `TestAnObjectionSetsNoClockBack` and `TestASlowClockStaysCorrectedUnlessAThirdOfStakeShowsAnEarlierTime`.
`TestNothingIsBackdatedThoughSlowClocksOutvoteTheRightOnes` and `TestADraftThatIsSubmittedWithNoKeyCountsAsOfItsSubmission` cover what validators alone can't.
