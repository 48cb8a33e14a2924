package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
)

func linked(position, id string) []string {
	return []string{"<TradDtls>", "<Lnkgs><PrcgPos><Cd>" + position + "</Cd></PrcgPos><Ref><SctiesSttlmTxId>" + id + "</SctiesSttlmTxId></Ref></Lnkgs>$0"}
}

func TestAnInstructionDoesNotOvertakeTheOneThatIsLinkedToIt(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S", linked("WITH", "D")...))
	o.sendAndSettle("b", o.delivery("D"))
	o.expect("sese.024.a CMIS\nsese.024.b Mtchd LINK")
	o.offer(o.purchase("P", 500))
	o.settle()
	o.expectLast("sese.025.b 1\nsese.025.a 500")
	o.validate()
}

func TestAnInstructionWaitsForAnotherAndEndsWithIt(t *testing.T) {
	o := inMemory(t)
	after := func(ref, id string) []byte { return messagetest.Change(t, o.delivery(ref), linked("AFTE", id)...) }
	o.send("a", o.delivery("A"))
	o.sendAndSettle("b", after("B", "A"))
	o.send("c", o.sale("C"))
	o.sendAndSettle("d", after("D", "C"))
	o.sendAndSettle("e", o.request(cancel, "C"))
	o.sendAndSettle("f", after("F", "C"))
	o.expect(`
		sese.024.a Mtchd
		sese.025.a 1
		sese.024.b Mtchd
		sese.025.b 1
		sese.024.c CMIS
		sese.024.d Mtchd LINK
		sese.024.c CANI
		sese.027.e CANI
		sese.024.d CANS
		sese.024.f INVL`)
	o.validate()
}

func TestARepoIsInstructedOnceAndBothItsLegsAreConfirmed(t *testing.T) {
	o := inMemory(t)
	repo := func(changes ...string) []byte { return messagetest.Example(t, "repo.sese.033.xml", changes...) }
	purchase := o.purchase("P", 500)
	purchase.Schedule.Partial, purchase.Schedule.Repo = false, instruction.Repo{Due: midnight.UnixMilli(), Amount: 501_30}
	o.offer(purchase)
	o.sendAndSettle("open-ended", repo("<TermntnDt>.*</TermntnDt>", "<TermntnDt><Cd><Cd>OPEN</Cd></Cd></TermntnDt>"))
	o.sendAndSettle("a", repo())
	o.sendAndSettle("b", o.request(hold, "REPO-1"))
	o.now = midnight
	o.restart()
	o.sendAndSettle("c", o.release("REPO-1"))
	o.expect(`
		sese.028
		sese.034.open-ended TERM
		sese.034.a Mtchd
		sese.035.a 500
		sese.034.a Mtchd FUTU PREA
		sese.031.b Cmpltd
		semt.017 1000 500 500
		semt.002 500
		sese.035.a 500
		sese.031.c Cmpltd`)
	o.expectIn(1, "<TermntnDt><Dt><Dt>2027-01-01<.*>501.30</Amt><CdtDbtInd>CRDT")
	o.expectIn(4, ">REPO-1<.*REPU.*DELI.*<SttldAmt><Amt Ccy=.USD.>501.25</Amt><CdtDbtInd>CRDT")
	o.expectIn(9, ">REPO-1<.*REPU.*RECE.*<DlvrgSttlmPties>.*M002.*<RcvgSttlmPties>.*<SttldAmt><Amt Ccy=.USD.>501.30</Amt><CdtDbtInd>DBIT")
	o.expectCash("camt.054.a 501.25C REPU\ncamt.053 10000.00C 10501.25C 501.25C REPU\ncamt.054.a 501.30D REPU")
	o.validate()
}

func TestBondsArePledgedByTheirOwnerAndReleasedOrTakenByTheTaker(t *testing.T) {
	o := inMemory(t)
	pledge := func(changes ...string) []byte { return messagetest.Example(t, "pledge.semt.013.xml", changes...) }
	back := []string{"AWAS", "FROM", ">PLED<", ">AWAS<", "FROM", "PLED", ">300<", ">40<"}
	theirs := instruction.Account{Member: 2, ID: "1"}
	o.sendAndSettle("a", pledge())
	o.sendAndSettle("own", pledge(append(back, "PLEDGE-1", "B")...))
	o.offer(instruction.Instruction{Kind: instruction.Pledge, Ref: "P", From: theirs, To: theirs.PledgedTo(1), Subject: 1, ISIN: bond, Quantity: 100})
	o.settle()
	o.sendAndSettle("c", pledge(append(back, "PLEDGE-1", "C", "M001", "OWNER", "M002", "M001", "OWNER", "M002")...))
	o.sendAndSettle("d", messagetest.Example(t, "receive.sese.023.xml", "APMT", "FREE", "<Id>1</Id><Issr>", "<Id>2</Id><Issr>", "<FaceAmt>[0-9.]*", "<FaceAmt>60",
		"</SttlmParams>", "<DlvrgSctiesSubBalTp><Id>PLED</Id><Issr>TDWR</Issr></DlvrgSctiesSubBalTp>$0"))
	o.now = midnight
	o.settle()
	o.expect(`
		sese.024.a Mtchd
		semt.015.a 300
		sese.024.own SETS
		semt.015 100
		sese.024.c Mtchd
		semt.015.c 40
		sese.024.d Mtchd
		sese.025.d 60
		semt.017 1000 760 300 60
		semt.017 0 300 300
		semt.002 760
		semt.002 300`)
	o.expectIn(4, "<AcctOwnr><AnyBIC>M002.*<SctiesSubBalId><Id>M001.*AWAS.*PLED")
	o.expectIn(6, "<AcctOwnr><AnyBIC>M002.*PLED.*AWAS")
	o.validate()
}

func TestASideChangesItsPriorityAndAllowsPartsWithoutLosingTheMatch(t *testing.T) {
	o := inMemory(t)
	change := func(id, to string) []byte {
		return o.request(hold, "S", append(withID(id), "<HldInd>.*</HldInd>", to)...)
	}
	o.offer(o.purchase("P", 1200))
	o.sendAndSettle("a", o.sale("S", "500.00", "1200"))
	o.sendAndSettle("b", change("B", "<Prty><Nmrc>0003</Nmrc></Prty><PrtlSttlmInd>PART</PrtlSttlmInd>"))
	o.expect("sese.028\nsese.024.a Mtchd LACK\nsese.025.a 1000\nsese.024.a Mtchd PART LACK\nsese.031.b Cmpltd")
	o.expectIn(5, "<Nmrc>0003<.*>PART<")
	o.validate()
	o.loseState()
	o.sendAndSettle("b", change("B", "<PrtlSttlmInd>PART</PrtlSttlmInd>"))
	o.expect("sese.031.b REFE")
}
