package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// inBothWays plays a story with each connector. The office itself fails it if a deal is paid twice, or bonds go the wrong way.
func inBothWays(t *testing.T, play func(*office)) {
	for _, byMessages := range []bool{false, true} {
		inOffice(t, 0, func(o *office) {
			o.byMessages = byMessages
			o.start()
			o.wait(time.Second)
			play(o)
		})
	}
}

// work lets the agent and the bank do all that they can.
func (o *office) work() {
	o.start()
	o.wait(longestPause + 3*time.Second)
	o.takeOrders()
	o.decideOrders()
	o.wait(longestPause + 3*time.Second)
}

func (o *office) expect(d *deal, step instruction.Outcome, payments int) {
	o.Helper()
	if made, _, _ := o.fateOf(d); o.locksOf(d)[step] != 1 || made != payments {
		o.Fatalf("%s has been paid %d times, and is %v", d.side.Ref, made, o.locksOf(d))
	}
}

func (o *office) expectNamed(d *deal, as Doubt) {
	if o.Helper(); !o.isNamed(d, as) {
		_, doubts := o.doubts()
		o.Fatalf("%s is not named for %q, among %v", d.side.Ref, as.Why, doubts)
	}
}

func (o *office) expectHealthy() {
	o.Helper()
	if status, doubts := o.doubts(); status != 200 {
		o.Fatalf("/health is %d: %v", status, doubts)
	}
}

// Bugs 1420 and 1422.
func TestAGivenUpTradeIsNamedAndThenDeliveredWithNoSecondPayment(t *testing.T) {
	inBothWays(t, func(o *office) {
		before, d := o.bonds.newestHeight(), o.sell()
		o.work()
		o.kill()
		o.bonds.restart(before)
		o.buyersBank = 21
		o.work()
		o.expectNamed(d, undoneTrade)
		o.send(d, d.side.Ref)
		o.work()
		o.expect(d, instruction.Settled, 1)
		o.expectHealthy()
	})
}

// Bug 1420.
func TestAnAgentThatHasLostItsLogPaysForNoOlderLockUntilItsOwnerSaysSo(t *testing.T) {
	inBothWays(t, func(o *office) {
		started := o.sell()
		for payments, isUnderWay := 0, false; payments == 0 && !isUnderWay; payments, _, isUnderWay = o.fateOf(started) {
			o.wait(time.Millisecond)
		}
		o.kill()
		o.takeOrders()
		older := o.sell()
		o.loseAllBut(seedName)
		os.RemoveAll(o.path("bank"))
		o.buyersBank, o.orders, started.paidByBank = 21, nil, len(o.orders)
		o.work()
		o.expectNamed(started, lostPayment)
		o.expectNamed(older, olderLock)
		o.decide(restUnsent)
		o.work()
		o.expect(older, instruction.Settled, 1)
		o.expect(started, instruction.BeingPaid, 1)
		o.decide("LOCK-" + started.id[:keyDigits] + ".paid")
		o.work()
		o.expect(started, instruction.Settled, 1)
		o.expectHealthy()
	})
}

// Bug 1422.
func TestAPaidLockIsNotReturnedWhenItsStartIsRefused(t *testing.T) {
	inBothWays(t, func(o *office) {
		d := o.sell()
		locked := o.bonds.newestHeight()
		o.work()
		o.kill()
		o.bonds.restart(locked + 1)
		o.bonds.isSuspended, o.buyersBank = true, 0
		o.work()
		o.expectNamed(d, notStarted)
		o.locked(func() { o.bonds.isSuspended = false })
		o.work()
		o.expect(d, instruction.Settled, 1)
	})
}

// Bug 1422.
func TestAPaymentThatTheCashNetworkGivesUpIsNamed(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.start()
		d := o.sell()
		o.work()
		o.kill()
		o.cash.restart(1)
		o.work()
		o.expectNamed(d, undonePayment)
		o.decide(d.id + ".closed")
		o.work()
		o.expectHealthy()
	})
}

func TestAnEmptyDirectoryReturnsNoOlderLock(t *testing.T) {
	inBothWays(t, func(o *office) {
		o.kill()
		d := o.sell()
		o.loseAllBut()
		o.work()
		d.id = o.agent.secrets.paymentID(d.side.Deal())
		o.expectNamed(d, otherSecrets)
		o.decide(restUnsent)
		o.work()
		o.expect(d, instruction.Returned, 0)
	})
}

func TestADamagedLineCountsAsALostLogAndATornOneDoesNot(t *testing.T) {
	inBothWays(t, func(o *office) {
		for _, addition := range []string{`01234567 {"Entry":`, "01234567 {}\n"} {
			o.kill()
			d := o.sell()
			log := must.Get(os.OpenFile(o.path("agent", logName), os.O_APPEND|os.O_WRONLY, 0))
			must.Get(log.WriteString(addition))
			log.Close()
			if o.work(); strings.HasSuffix(addition, "\n") {
				o.expectNamed(d, olderLock)
			} else {
				o.expect(d, instruction.Settled, 1)
			}
		}
	})
}

// Release 0.3 has started two payments, and sent one. It has not seen a third lock.
func TestADirectoryOfTheLastReleaseGoesOn(t *testing.T) {
	inBothWays(t, func(o *office) {
		o.kill()
		deals, books := []*deal{o.sell(), o.sell(), o.sell(), o.sell()}, "the folders of messages"
		sent, staged, unseen := deals[0], deals[1], deals[3]
		o.bonds.add(sent.side, instruction.BeingPaid)
		o.bonds.add(staged.side, instruction.BeingPaid)
		if o.loseAllBut(seedName); o.byMessages {
			for d, path := range map[*deal]string{sent: "sent/%s.pacs.009.xml", staged: "outbox/.%s.staged"} {
				p := Payment{ID: d.id, Currency: "JPY", Amount: d.side.Lock.Amount, Date: modelDate, Route: Route{Debtor: Bank{"X", "B"}, Creditor: Bank{"Y", "S"}}}
				must.Do(os.WriteFile(o.path("bank", fmt.Sprintf(path, d.id)), creditTransfer(p, time.Now()), 0o600))
			}
			o.orders = []bankOrder{{sent, true}}
		} else {
			books = fmt.Sprintf("an account of member 20 on the chain %v", o.cash.id)
			o.cash.add(instruction.Instruction{Kind: instruction.Pay, Ref: "LOCK-" + sent.id[:30], From: instruction.Account{Member: 20, ID: "B"},
				To: instruction.Account{Member: 10, ID: "S1"}, Currency: "JPY", Amount: 1}, instruction.Settled)
		}
		must.Do(os.WriteFile(o.path("agent", booksName), fmt.Appendf(nil, `{"%d":%q}`, buyerMember, books), 0o600))
		o.work()
		o.expect(sent, instruction.Settled, 1)
		o.expect(staged, instruction.BeingPaid, 0) // Bug 1578: this may be a backup, and the payment may have been made since.
		o.expectNamed(staged, lostPayment)
		o.decide(staged.id + ".unsent")
		o.work()
		for _, d := range []*deal{sent, staged, unseen} {
			o.expect(d, instruction.Settled, 1)
		}
		o.expectHealthy()
	})
}

// Bug 1433.
func TestAfterARestartTheAgentNeedsNoOlderHistory(t *testing.T) {
	inBothWays(t, func(o *office) {
		o.locked(func() { o.bonds.isSilent = true })
		d := o.sell()
		o.locked(func() { o.bonds.isSilent, o.bonds.height = false, o.bonds.height+10 })
		kept := o.bonds.newestHeight()
		o.work()
		o.kill()
		o.bonds.restart(kept)
		o.bonds.pruned = kept - 5
		o.work()
		o.expect(d, instruction.Settled, 1)
	})
}

// Bug 1434.
func TestAnAgentThatIsCutOffIsNotHealthy(t *testing.T) {
	inBothWays(t, func(o *office) {
		o.expectHealthy()
		o.locked(func() { o.bonds.isSilent = true })
		o.work()
		if status, doubts := o.doubts(); status != 503 || len(doubts) != 1 || doubts[0] != cutOff {
			o.Errorf("/health is %d: %v", status, doubts)
		}
	})
}

// Bug 1440.
func TestSecretsThatOthersCanReadAreRefused(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.start()
		options := o.agent.Options
		o.kill()
		must.Do(os.Chmod(o.path("agent", seedName), 0o644))
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), seedName) {
			o.Errorf("it gives %v", err)
		}
	})
}

// Bug 1433.
func TestAStartedPaymentNeedsNoOldReceipt(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.byMessages = true
		o.start()
		d := o.sell()
		o.wait(10 * time.Second)
		o.kill()
		o.bonds.pruned = o.bonds.outcomes[len(o.bonds.outcomes)-1].Height + 1
		o.work()
		o.expect(d, instruction.Settled, 1)
	})
}

func TestTheOwnersRefusalTakesTheMessageBackAndALaterPaymentIsNamed(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.byMessages = true
		o.start()
		d := o.sell()
		o.wait(10 * time.Second)
		o.expectNamed(d, unanswered)
		o.decide(d.id + ".refused")
		o.work()
		o.expect(d, instruction.Returned, 0)
		o.answer(d, "", "<TxSts>ACSC</TxSts>")
		o.work()
		o.expectNamed(d, unclearAnswer)
	})
}

// Bug 1420. The trade that is sent again is newer than the log.
func TestAfterARestartAndTheLossOfItsLogTheAgentHoldsNewLocksToo(t *testing.T) {
	inBothWays(t, func(o *office) {
		before, d := o.bonds.newestHeight(), o.sell()
		o.work()
		o.kill()
		o.bonds.restart(before)
		o.loseAllBut(seedName)
		os.RemoveAll(o.path("bank"))
		o.buyersBank = 21
		o.work()
		if _, doubts := o.doubts(); len(doubts) != 1 || doubts[0] != undoneGap {
			o.Errorf("/health names %v", doubts)
		}
		o.send(d, d.side.Ref)
		o.work()
		o.expectNamed(d, olderLock)
		o.decide(d.id + ".paid")
		o.decide(restUnsent)
		o.work()
		o.expect(d, instruction.Settled, 1)
		o.expectHealthy()
	})
}

// Bug 1422. Both networks are restarted, and the agent now pays by messages.
func TestAPaymentThatCannotBeCheckedAfterARestartDeliversNothing(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.start()
		d := o.sell()
		locked := o.bonds.newestHeight()
		o.work()
		o.kill()
		o.bonds.restart(locked + 1)
		o.cash.restart(1)
		o.byMessages = true
		o.work()
		o.expect(d, instruction.BeingPaid, 0)
		o.expectNamed(d, unchecked)
	})
}

func TestAPaymentInDoubtWithNoAccountsIsLoggedOnlyOnce(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.byMessages = true
		o.start()
		d := o.sell()
		o.wait(10 * time.Second)
		o.kill()
		o.loseAllBut(seedName)
		o.buyersBank = 0
		o.work()
		o.expect(d, instruction.Settled, 1)
		if lines := strings.Count(string(must.Get(os.ReadFile(o.path("agent", logName)))), `"ordered"`); lines != 1 {
			o.Errorf("the log has the order %d times", lines)
		}
	})
}

// payAfterABackup pays for a lock, and has a restart undo its start. The backup is from just before the agent saw it.
func (o *office) payAfterABackup() *deal {
	o.kill()
	d := o.sell()
	locked := o.bonds.newestHeight()
	o.restore("backup", "agent")
	o.work()
	o.kill()
	o.bonds.restart(locked + 1)
	o.buyersBank = 21
	os.RemoveAll(o.path("bank"))
	return d
}

// Bug 1577.
func TestALogThatIsRestoredInPlaceCountsAsLost(t *testing.T) {
	for _, pattern := range []string{"*", logName} {
		inBothWays(t, func(o *office) {
			d := o.payAfterABackup()
			o.copyOver("agent", "backup", pattern)
			o.work()
			o.expect(d, instruction.Locked, 1)
			o.expectNamed(d, olderLock)
		})
	}
}

func TestALogFromASnapshotOfItsVolumePaysNothingTwice(t *testing.T) {
	if openbug.Fails(t, 1711, "deal 1 is paid twice") {
		return
	}
	inBothWays(t, func(o *office) {
		o.payAfterABackup()
		tallyIn := func(directory string) string {
			return filepath.Base(must.Get(filepath.Glob(o.path(directory, lengthStem+"*")))[0])
		}
		must.Do(os.Rename(o.path("agent", tallyIn("agent")), o.path("agent", tallyIn("backup"))))
		o.copyOver("agent", "backup", "*")
		o.work()
	})
}

// orderTwice returns a deal whose first order can't be carried out, and the id of its second, which is with the bank.
func (o *office) orderTwice() (_ *deal, second string) {
	o.byMessages = true
	o.start()
	d := o.sell()
	o.wait(10 * time.Second)
	o.restore("backup", "bank")
	o.restore("agent-backup", "agent")
	o.takeOrders()
	o.orders = nil
	o.decide(d.id + ".unsent")
	o.wait(10 * time.Second)
	second = must.Get(readTerms(must.Get(os.ReadFile(o.path("bank", "outbox", d.id+".pacs.009.xml"))))).Order
	o.takeOrders()
	return d, second
}

// Bug 1579.
func TestOnlyTheRejectionOfTheLastOrderReturnsTheBonds(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		d, second := o.orderTwice()
		for _, names := range []string{"", "<OrgnlInstrId>" + d.id + "</OrgnlInstrId>"} {
			o.answer(d, "", names+rejection("AC04"))
			o.wait(10 * time.Second)
			o.expectNamed(d, unclearAnswer)
		}
		o.orders = nil
		o.answer(d, "", "<OrgnlGrpInf><OrgnlMsgId>"+second+"</OrgnlMsgId></OrgnlGrpInf>"+rejection("AC04"))
		o.work()
		o.expect(d, instruction.Returned, 0)
	})
}

// rejectInOldFolders has the first order rejected, in folders from before the second.
func (o *office) rejectInOldFolders(d *deal) {
	o.restore("bank", "backup")
	os.Remove(o.path("bank", "outbox", d.id+".pacs.009.xml"))
	o.answer(d, "", rejection("AC04"))
	o.start()
	o.wait(time.Minute)
	o.expect(d, instruction.BeingPaid, 0)
}

// Bug 1579.
func TestRestoredFoldersDoNotMakeTheFirstOrderTheLast(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		d, _ := o.orderTwice()
		o.kill()
		o.rejectInOldFolders(d)
	})
}

func TestASecondOrderIsHeededWhenBothTheLogAndTheFoldersLackIt(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		d, _ := o.orderTwice()
		o.kill()
		o.loseAllBut(seedName)
		o.rejectInOldFolders(d)
	})
}

// Bug 1577.
func TestAnOutboxThatIsRestoredInPlaceSendsNothingAgain(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.byMessages = true
		o.start()
		d := o.sell()
		for len(must.Get(filepath.Glob(o.path("bank", "outbox", ".*.staged")))) == 0 {
			o.wait(time.Millisecond)
		}
		o.restore("backup", "bank")
		o.wait(10 * time.Second)
		o.kill()
		o.takeOrders()
		o.copyOver("bank/outbox", "backup/outbox", ".*")
		o.work()
		o.expect(d, instruction.Settled, 1)
	})
}

// Bug 1712. Each part may be as the second order left it, or from a backup that has only the first. The log may also be lost.
func TestNoMixOfBackupsLetsTheFirstOrdersRejectionReturnTheBonds(t *testing.T) {
	for _, log := range []string{"whole", "restored", "lost"} {
		for _, folders := range []string{"", "bank", "bank/sent"} {
			t.Run(log+" log, and restored "+folders, func(t *testing.T) {
				inOffice(t, 0, func(o *office) {
					d, _ := o.orderTwice()
					if o.kill(); log == "restored" {
						o.restore("agent", "agent-backup")
					} else if log == "lost" {
						o.loseAllBut(seedName)
					}
					if folders != "" {
						o.restore(folders, strings.Replace(folders, "bank", "backup", 1))
					}
					os.Remove(o.path("bank", "outbox", d.id+".pacs.009.xml"))
					o.answer(d, "", rejection("AC04"))
					o.start()
					o.wait(time.Minute)
					o.expect(d, instruction.BeingPaid, 0)
				})
			})
		}
	}
}

// Bug 1712.
func TestAnOlderOrdersRejectionDoesNotCountWhileItsTradeIsGivenUp(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		before := o.bonds.newestHeight()
		d, _ := o.orderTwice()
		o.kill()
		o.restore("agent", "agent-backup")
		o.restore("bank", "backup")
		os.Remove(o.path("bank", "outbox", d.id+".pacs.009.xml"))
		o.bonds.restart(before)
		o.answer(d, "", rejection("AC04"))
		o.start()
		o.wait(time.Minute)
		o.expectNamed(d, undoneTrade)
		o.send(d, d.side.Ref)
		o.wait(time.Minute)
		if locks := o.locksOf(d); locks[instruction.Returned] > 0 {
			o.Errorf("its locks are %v", locks)
		}
	})
}

// Bug 1852.
func TestAStartThatOutlastsItsDayIsPaidOnTheNext(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.byMessages, o.bonds.stall, o.bonds.midnight = true, 10*time.Second, time.Now().Add(5*time.Second)
		o.start()
		d := o.sell()
		o.wait(2 * time.Second)
		o.locked(func() { o.bonds.isSilent = true }) // Only the start's receipt tells of the new day.
		o.wait(12 * time.Second)
		o.takeOrders()
		o.locked(func() { o.bonds.isSilent = false })
		o.work()
		o.expect(d, instruction.Settled, 1)
	})
}
