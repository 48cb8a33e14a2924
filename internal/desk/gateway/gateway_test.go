package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func inMemory(t *testing.T) *office { return newOffice(t, disk.NewMemory(), "gateway") }

func TestRequestsKeepTheirOrderAndAreNotRepeated(t *testing.T) {
	o := inMemory(t)
	release := o.request(hold, "S", append(withID("R"), "true<", "false<")...)
	o.send("a", o.sale("S", "<Ind>false", "<Ind>true"))
	o.send("b", release)
	o.send("c", o.request(hold, "S", withID("H")...))
	o.send("d", release)
	o.send("e", o.request(hold, "UNKNOWN"))
	o.settle()
	o.offer(o.purchase("P", 500))
	o.send("f", o.sale("FIXED", "</SttlmParams>", "<ModCxlAllwd><Ind>false</Ind></ModCxlAllwd>$0", "500.00", "1"))
	o.send("g", o.request(cancel, "FIXED"))
	o.settle()
	o.expect(`
		sese.031.d REFE
		sese.031.e NRGN
		sese.024.a CMIS PREA
		sese.024.a CMIS
		sese.031.b Cmpltd
		sese.024.a CMIS PREA
		sese.031.c Cmpltd
		sese.024.a Mtchd PREA
		sese.027.g OTHR
		sese.024.f CMIS`)
}

// ownTrade returns the two sides, D and R, of a trade between member 1's accounts 1 and B.
func (o *office) ownTrade(held string) (deliver, receive []byte) {
	o.offer(instruction.Instruction{Kind: instruction.Open, Ref: "B", To: instruction.Account{Member: 1, ID: "B"}})
	o.settle()
	terms := []string{"<Ind>false", "<Ind>" + held, "APMT", "FREE", "<SttlmAmt>.*</OthrAmts>", "", "<DlvrgSttlmPties>.*</DlvrgSttlmPties>", "", "<Pty2>.*</Pty2>", ""}
	deliver = o.sale("D", append(terms, `M002ZZ22XXX(\S*\s*<SfkpgAcct><Id>)1`, "M001ZZ22XXX${1}B")...)
	receive = o.sale("R", append(terms, "M002", "M001", "DELI", "RECE", "RcvgSttlmPties", "DlvrgSttlmPties", `(</SttlmQty>\s*<SfkpgAcct><Id>)1`, "${1}B")...)
	return deliver, receive
}

// expectHeldUntil checks that the trade D is on hold, and that a release of one side is all that it lacks.
func (o *office) expectHeldUntil(released string) {
	o.Helper()
	o.settle()
	if got := o.summary(); strings.Contains(got, "sese.025") {
		o.Fatalf("it has settled:\n%s", got)
	}
	o.send("z", o.release(released, withID("Z")...))
	o.settle()
	if got := o.summary(); !strings.Contains(got, "sese.025") {
		o.Fatalf("it never settles:\n%s", got)
	}
}

func TestAHoldIsNotOvertakenByTheInstructionOfItsTradesOtherSide(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("false")
	o.send("a", deliver)
	o.send("b", o.request(hold, "D"))
	o.send("c", receive)
	o.expectHeldUntil("D")
}

func TestAHoldIsNotOvertakenByTheReleaseOfItsTradesOtherSide(t *testing.T) {
	for _, c := range []struct{ older, unlisted string }{
		{"", ""}, {"D", ""}, {"R", ""}, {"DR", ""}, {"D", "D"}, {"R", "R"}, {"DR", "D"}, {"DR", "R"}, {"DR", "DR"},
	} {
		t.Run(fmt.Sprintf("sides from before the first start: %s, unlisted: %s", c.older, c.unlisted), func(t *testing.T) {
			o := inMemory(t)
			o.unlisted = strings.Split(c.unlisted, "")
			deliver, receive := o.ownTrade("true")
			instruct := func(beforeStart bool) {
				for id, side := range map[string][]byte{"D": deliver, "R": receive} {
					if strings.Contains(c.older, id) == beforeStart {
						o.send(id, side)
					}
				}
				o.settle()
			}
			instruct(true)
			o.root, o.received, o.cash = "afresh", nil, nil
			o.restart()
			instruct(false)
			o.send("a", o.request(hold, "R", "true<", "false<"))
			o.send("b", o.request(hold, "R"))
			o.send("c", o.request(hold, "D", "true<", "false<"))
			o.expectHeldUntil("R")
		})
	}
}

func TestAHoldThatWaitedOutAnOutageStillComesBeforeTheReleaseOfTheOtherSide(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("true")
	o.sendAndSettle("d", deliver)
	o.sendAndSettle("r", receive)
	o.send("a", o.request(hold, "R", "true<", "false<"))
	o.send("b", o.request(hold, "R"))
	o.turn()
	o.turn()
	o.step()
	o.now = o.now.Add(time.Hour)
	o.restart()
	o.send("c", o.request(hold, "D", "true<", "false<"))
	o.expectHeldUntil("R")
}

// R matches the older delivery, which is on hold. If that were cancelled first, R would match the other, and settle.
func TestACancellationDoesNotOvertakeTheInstructionOfItsTradesOtherSide(t *testing.T) {
	o := inMemory(t)
	free, receive := o.ownTrade("false")
	o.instructOwnSides([]string{"H"}, bytes.Replace(free, []byte("<Ind>false"), []byte("<Ind>true"), 1))
	o.instructOwnSides([]string{"F"}, free)
	o.send("a", receive)
	o.send("b", o.request(cancel, "H", "APMT", "FREE"))
	o.settle()
	o.expectLast("sese.027.b CANI")
	if got := o.summary(); strings.Contains(got, "sese.025") {
		t.Errorf("a trade has settled:\n%s", got)
	}
}

func TestHoldsAndReleasesOfDifferentOldTradesTakeTwoRounds(t *testing.T) {
	o := inMemory(t)
	trades := strings.Split("ABCDEFG", "")
	for _, id := range trades {
		o.send(id, o.sale(id))
	}
	o.settle()
	o.root, o.received, o.unlisted = "afresh", nil, trades
	o.restart()
	o.settle()
	for i, id := range trades {
		o.send(id, o.request(hold, id, "true<", []string{"true<", "false<"}[i%2]))
	}
	for round, want := range []int{4, 3} {
		o.turn()
		o.turn()
		if len(o.pool) != want {
			t.Fatalf("round %d has %d requests, want %d", round, len(o.pool), want)
		}
		o.step()
	}
}

// expectFewRoundsToReleaseAndHold releases and then holds each trade, and counts the blocks that those requests need.
func (o *office) expectFewRoundsToReleaseAndHold(trades []string) {
	o.Helper()
	for _, id := range trades {
		o.send(id+"1", o.request(hold, id, "true<", "false<"))
		o.send(id+"2", o.request(hold, id))
	}
	rounds := 0
	for range 4 * len(trades) {
		o.turn()
		if o.turn(); len(o.pool) > 0 {
			rounds++
		}
		o.step()
	}
	if rounds > 4 {
		o.Errorf("it took %d rounds for %d trades", rounds, len(trades))
	}
}

func TestReleasingAndThenHoldingEachOfManyOldTradesTakesFewRounds(t *testing.T) {
	o := inMemory(t)
	trades := strings.Split("ABCDEFG", "")
	for _, id := range trades {
		o.send(id, o.sale(id))
	}
	o.settle()
	o.loseState()
	o.settle()
	o.expectFewRoundsToReleaseAndHold(trades)
}

// instructOwnSides instructs each TxId on hold, as the next of some sides in turn.
func (o *office) instructOwnSides(trades []string, sides ...[]byte) {
	for i, id := range trades {
		o.send(id, regexp.MustCompile("<TxId>.<").ReplaceAll(sides[i%len(sides)], []byte("<TxId>"+id+"<")))
	}
	o.settle()
}

func TestReleasingAndThenHoldingManyEqualDeliveriesBetweenOwnAccountsTakesFewRounds(t *testing.T) {
	o := inMemory(t)
	deliver, _ := o.ownTrade("true")
	trades := strings.Split("STUVWXY", "")
	o.instructOwnSides(trades, deliver)
	o.expectFewRoundsToReleaseAndHold(trades)
}

func TestReleasingAndThenHoldingBothSidesOfManyEqualTradesTakesFewRounds(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("true")
	trades := strings.Split("STUVWXYZ", "")
	o.instructOwnSides(trades, deliver, receive)
	o.expectFewRoundsToReleaseAndHold(trades)
}

// The trades are free, and lack only bonds. Those come, as the only confirmation, after the few blocks that one
// trade's requests need.
func TestNoTradeSettlesWhileItsHoldWaitsForRequestsAboutEqualTrades(t *testing.T) {
	for _, age := range []string{"older than the gateway", "open", "in the same burst"} {
		t.Run(age, func(t *testing.T) {
			o := inMemory(t)
			deliver, receive := o.ownTrade("false")
			trades := strings.Split("KLMNOPQRSTUVWXYZ", "")
			for i, id := range trades {
				o.send("0"+id, messagetest.Change(t, [][]byte{deliver, receive}[i%2], "<TxId>.<", "<TxId>"+id+"<", "500.00", "1100"))
			}
			if age != "in the same burst" {
				o.settle()
			}
			if age == "older than the gateway" {
				o.root, o.received, o.cash = "afresh", nil, nil
				o.restart()
				o.settle()
			}
			for _, id := range trades {
				o.send(id+"1", o.request(hold, id, "true<", "false<"))
				o.send(id+"2", o.request(hold, id))
			}
			for range 6 {
				o.turn()
				o.turn()
				o.step()
			}
			o.offer(o.gift("G", 100))
			o.settle()
			if got := o.summary(); strings.Count(got, "sese.025") != 1 {
				t.Errorf("it has replied\n%s", got)
			}
		})
	}
}

// The deliveries come first, so W matches Y and X matches Z.
func TestAReleaseWaitsForTheHoldOfItsOwnOtherSideAmongEqualOnes(t *testing.T) {
	for held, released := range map[string]string{"W": "Y", "Y": "W", "X": "Z", "Z": "X"} {
		o := inMemory(t)
		deliver, receive := o.ownTrade("true")
		for i, id := range strings.Split("WXYZ", "") {
			o.instructOwnSides([]string{id}, [][]byte{deliver, receive}[i/2])
		}
		o.send("a", o.request(hold, held, "true<", "false<"))
		o.send("b", o.request(hold, held))
		o.send("c", o.request(hold, released, "true<", "false<"))
		o.expectHeldUntil(held)
	}
}

func TestBothSidesOfATradeBetweenOwnAccountsAreSentAtOnce(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("false")
	o.send("a", deliver)
	o.send("b", receive)
	o.turn()
	o.turn()
	if len(o.pool) != 2 {
		t.Errorf("%d were sent", len(o.pool))
	}
}

func TestACancellationThatComesTooLateSaysSo(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 1100))
	o.send("a", o.sale("S", "500.00", "1100"))
	o.send("b", o.request(cancel, "S"))
	o.settle()
	o.offer(o.gift("G", 100))
	o.settle()
	o.expect(`
		sese.028
		sese.024.a Mtchd LACK
		sese.027.b CONF
		sese.024.a CONF Mtchd
		sese.025 100
		sese.025.a 1100
		sese.027.b Dnd DSET`)
}

func TestMessagesWaitInTheInboxWhileTheNetworkIsDown(t *testing.T) {
	o := inMemory(t)
	o.down = true
	o.send("a", o.sale("S"))
	for range 3 {
		o.turn()
	}
	if waiting := must.Get(o.fs.List("gateway/inbox")); len(waiting) != 1 || waiting[0] != "a.xml" {
		t.Fatalf("the inbox holds %v", waiting)
	}
	o.down = false
	o.settle()
	o.expect(`sese.024.a CMIS`)
}

func TestAnInstructionThatGotInBeforeALongCrashIsNotCalledLate(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S"))
	o.turn()
	o.turn()
	o.restart()
	o.turnAway = errNoArchive // The nodes are a block ahead of the gateway, and that block has the first try.
	for range 5 {
		o.turn()
	}
	o.settle()
	o.expect(`sese.024.a CMIS`)
}

func TestANewcomerIsFoundByItsBICOnceItIsAdmitted(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S", "M002", "NEWC"))
	o.settle()
	o.offer(instruction.Instruction{Kind: instruction.Admit, Ref: "A", By: 0, Subject: 9, Key: ledgertest.Key(9, 0), BIC: "NEWCZZ22XXX"}, 3)
	o.step()
	o.offer(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: instruction.Account{Member: 9, ID: "1"}})
	o.send("b", o.sale("S", "M002", "NEWC"))
	o.settle()
	o.expect(`
		sese.024.a ICAG
		sese.024.b CMIS`)
}

func TestABurstIsTakenInBoundedTurnsAndTheJournalStaysSmall(t *testing.T) {
	o := inMemory(t)
	const count = turnSize + 10
	for i := range count {
		o.send(fmt.Sprintf("%03d", i), o.delivery(fmt.Sprint(i)))
	}
	o.settle()
	o.send("query", messagetest.Example(t, "query.semt.021.xml"))
	o.settle()
	o.restart()
	if got := o.summary(); strings.Count(got, "sese.025") != count || !strings.HasSuffix(got, fmt.Sprint("semt.002.query ", 1000-count)) {
		t.Error(got)
	}
	if size := o.gateway.journal.file.Size(); size > 500*count {
		t.Errorf("the journal has %d bytes", size)
	}
}

func TestHostileFilesAreRejectedAndHarmNothing(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	inbox, secret := o.root+"/inbox/", o.root+"/secret"
	o.send("a huge", nil)
	o.send("b laughs", []byte(`<!DOCTYPE a [<!ENTITY b "lol"><!ENTITY c "&b;&b;&b;">]><Document>&c;</Document>`))
	o.send("c\n..\\"+strings.Repeat("é", 100), nil)
	must.Do(errors.Join(os.Truncate(inbox+"a huge.xml", 64<<30), os.WriteFile(secret, o.sale("SECRET"), 0o600),
		os.Symlink(secret, inbox+"d link.xml"), syscall.Mkfifo(inbox+"e pipe.xml", 0o600), os.Mkdir(inbox+"folder.xml", 0o700)))
	o.send("f", o.sale("S"))
	o.settle()
	if got := o.summary(); strings.Count(got, " OTHR\n") != 5 || !strings.HasSuffix(got, "sese.024.f CMIS") {
		t.Error(got)
	}
}

func TestADirectoryServesOneGatewayOfOneMember(t *testing.T) {
	o := inMemory(t)
	options := o.gateway.Options
	if _, err := open(options, o.fs, time.Now); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second gateway: %v", err)
	}
	must.Do(o.gateway.Close())
	options.Signer = ledgertest.Signer(2, 0)
	if _, err := open(options, o.fs, time.Now); err == nil || !strings.Contains(err.Error(), "not of member 2") {
		t.Errorf("another member's: %v", err)
	}
}

func TestTradesForDifferentClientsDoNotMatchAndTheAllegementSaysWhose(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	for i, terms := range []instruction.Matching{
		{CommonRef: "DEAL-78", ToClient: "FUNDZZ22XXX"},
		{CommonRef: "DEAL-77", FromClient: "ECLR/7", ToClient: "Any text\x00"},
		{FromClient: "CLNTZZ22XXX", ToClient: "FUNDZZ22XXX"},
	} {
		purchase := o.purchase(fmt.Sprint("P", i), 500)
		purchase.Schedule.Matching = terms
		o.offer(purchase)
		o.settle()
	}
	o.expect(`
		sese.024.a CMIS
		sese.028
		sese.024.a IIND
		sese.028
		sese.024.a IIND
		sese.024.a Mtchd
		sese.025.a 500`)
	first, second := o.received[1].data, o.received[3].data
	if lacks := messagetest.Lacks(first, "<CmonId>DEAL-78<", "<AnyBIC>FUNDZZ22XXX<") + messagetest.Lacks(second, "<Issr>ECLR<", "<Nm>Any text"); lacks != "" {
		t.Errorf("the allegements lack %s:\n%s\n%s", lacks, first, second)
	}
	messagetest.Validate(t, first, second)
}

// A prunedAdmissions is a network that no longer has the receipts of admissions.
type prunedAdmissions struct{ *network }

func (prunedAdmissions) Admission(context.Context, instruction.Signer, uint64) (*receipt.Receipt, error) {
	return nil, connect.NewError(connect.CodeNotFound, client.ErrPruned)
}

func (n prunedAdmissions) AdmissionOfBIC(ctx context.Context, signer instruction.Signer, _ string) (*receipt.Receipt, error) {
	return n.Admission(ctx, signer, 0)
}

// Member 9 first starts its gateway over a day after it was admitted, with no archive in reach.
func TestAMemberWhoseAdmissionIsPrunedIsNotTakenForItsOwnClient(t *testing.T) {
	o := inMemory(t)
	o.offer(instruction.Instruction{Kind: instruction.Admit, Ref: "A", By: 0, Subject: 9, Key: ledgertest.Key(9, 0), BIC: "NEWCZZ22XXX"}, 3)
	o.step()
	o.offer(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: instruction.Account{Member: 9, ID: "1"}})
	o.step()
	o.root = "newcomer"
	options := o.gateway.Options
	options.Directory, options.Signer, options.Network = o.root, ledgertest.Signer(9, 0), prunedAdmissions{o.network}
	old := o.gateway
	o.gateway = must.Get(open(options, o.fs, time.Now))
	o.gateway.now, o.gateway.start = old.now, old.start
	sale := o.sale("S", "</DlvrgSttlmPties>", "<Pty2><Id><AnyBIC>CLNTZZ22XXX</AnyBIC></Id></Pty2>$0", "M001", "NEWC")
	o.send("bic", sale)
	o.send("number", messagetest.Change(t, sale, ">S<", ">N<", "<AnyBIC>NEWCZZ22XXX</AnyBIC>", "<PrtryId><Id>9</Id><Issr>TDWR</Issr></PrtryId>"))
	o.run(4)
	o.gateway.Network = o.network
	o.settle()
	for _, id := range []string{"N", "S"} {
		if named := o.gateway.Entries.rows[id].instruction().Schedule.Matching.FromClient; named != "CLNTZZ22XXX" {
			t.Errorf("the message's client is CLNTZZ22XXX, and the ledger is told %s", named)
		}
	}
	o.expect(`
		sese.024.number CMIS
		sese.024.bic CMIS`)
}

func TestARepeatedReleaseUndoesNoHoldOfATradeFromBeforeTheFirstStart(t *testing.T) {
	o := inMemory(t)
	o.send("first", o.sale("S"))
	o.settle()
	o.loseState()
	release := o.request(hold, "S", append(withID("R"), "true<", "false<")...)
	o.send("a", release)
	o.settle()
	o.send("b", o.request(hold, "S", withID("H")...))
	o.settle()
	o.restart()
	o.send("c", release)
	o.send("d", o.request(cancel, "S", withID("C")...))
	o.settle()
	if got := o.summary(); !strings.Contains(got, "sese.031.c REFE") || len(o.gateway.Entries.rows) > 0 {
		t.Errorf("it remembers requests about %d trades, and has replied\n%s", len(o.gateway.Entries.rows), got)
	}
}

func TestAReleaseOfAPartOrForALaterDateReleasesNothing(t *testing.T) {
	for details, want := range map[string]string{
		"<Qty><FaceAmt>100</FaceAmt></Qty>":                               "INVM",
		"<AcctOwnrTxId>S</AcctOwnrTxId><Qty><Unit>100</Unit></Qty>":       "INVM",
		"<Qty><AmtsdVal>500</AmtsdVal></Qty>":                             "INVM",
		"<FctvDt><Dt>2030-01-02</Dt></FctvDt>":                            "INVM",
		"<XpryDt><Dt>2030-01-02</Dt></XpryDt>":                            "INVM",
		"<Qty><FaceAmt>500</FaceAmt></Qty>":                               "Cmpltd",
		"<AcctOwnrTxId>T</AcctOwnrTxId><Qty><FaceAmt>100</FaceAmt></Qty>": "OTHR INVM",
	} {
		o := inMemory(t)
		o.send("a", o.sale("S", "<Ind>false", "<Ind>true"))
		o.send("b", o.request(hold, "S", "true<", "false<", "</ReqDtls>", "$0<AddtlInf>"+details+"</AddtlInf>"))
		o.settle()
		if got := o.summary(); !strings.Contains(got, "sese.031.b "+want) {
			t.Errorf("with %s it has replied\n%s", details, got)
		}
	}
}

func TestAQuantityForOneRequestOfAMessageDoesNotCountForAnother(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S"))
	o.send("b", o.sale("T"))
	o.send("c", o.request(hold, "S", "<ReqDtls>(.*>)S(<.*)</ReqDtls>",
		"$0<ReqDtls>${1}T$2</ReqDtls><AddtlInf><AcctOwnrTxId>T</AcctOwnrTxId><Qty><FaceAmt>100</FaceAmt></Qty></AddtlInf>"))
	o.settle()
	if got := o.summary(); !strings.Contains(got, "sese.031.c INVM") || !strings.Contains(got, "sese.024.a CMIS PREA") || strings.Contains(got, "b CMIS PREA") {
		t.Error(got)
	}
}

// A crowdedInbox is listed in pieces, and a.xml and then b.xml arrive during one listing, which has passed the place of
// the first by then.
type crowdedInbox struct {
	disk.FS
	// before counts the listings that come before that one.
	before int
}

func (c *crowdedInbox) List(directory string) ([]string, error) {
	names, err := c.FS.List(directory)
	if slices.Contains(names, "b.xml") {
		names = slices.DeleteFunc(names, func(name string) bool { return name == "a.xml" && c.before >= 0 || name == "b.xml" && c.before > 0 })
		c.before--
	}
	return names, err
}

func TestACancellationDoesNotOvertakeAnInstructionThatAListingHasMissed(t *testing.T) {
	for before := range 8 {
		o := newOffice(t, &crowdedInbox{disk.NewMemory(), before}, "gateway")
		o.send("a", o.sale("S"))
		o.send("b", o.request(cancel, "S"))
		for range before {
			o.turn()
		}
		o.settle()
		if got := o.summary(); !strings.Contains(got, "sese.027.b") || strings.Contains(got, "NRGN") {
			t.Errorf("after %d listings it has replied\n%s", before, got)
		}
	}
}

func TestAnUnmatchedTradeNamesItsNearestCandidateAndWhatDiffers(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 600))
	o.settle()
	o.restart()
	o.sendAndSettle("a", o.sale("S"))
	later := o.purchase("LATER", 500)
	later.Amount++
	o.offer(later)
	o.sendAndSettle("b", o.sale("OTHER", "500.00", "7", "501.25", "7.00"))
	o.expect("sese.028\nsese.024.a DQUA\nsese.028\nsese.024.a DMON\nsese.024.b CMIS")
	o.expectIn(2, "instruction is P, which has another quantity")
	o.expectIn(4, "instruction is LATER, which has another amount")
	o.validate()
}

func TestAUserWithOnlySomeAccountsIsToldSoAndNothingIsSent(t *testing.T) {
	o := inMemory(t)
	key := ledgertest.Key(9, 0)
	o.users = []client.User{{Key: key, Rights: instruction.Rights{Accounts: []string{"1"}}}}
	o.restart()
	o.gateway.Signer.KeyVersion = key.UserNumber()
	o.send("a", o.sale("S"))
	o.run(3)
	if err := o.gateway.Health(); err == nil || !strings.Contains(err.Error(), "only some accounts") || len(o.terms) > 0 {
		t.Errorf("it has sent %v, and its health is %v", o.terms, err)
	}
}
