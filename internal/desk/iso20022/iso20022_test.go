package iso20022

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var seller = Desk{Member: 1, Now: time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC), FaceDecimals: -1}

// example returns the documented message, with each pattern replaced by the text after it.
func example(t testing.TB, changes ...string) []byte {
	text, err := os.ReadFile("../../../docs/examples/deliver.sese.023.xml")
	if err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(changes); i += 2 {
		pattern := regexp.MustCompile("(?s)" + changes[i])
		if !pattern.Match(text) {
			t.Fatalf("the example has no %s", changes[i])
		}
		text = pattern.ReplaceAll(text, []byte(changes[i+1]))
	}
	return text
}

const ownParty = `<Id><PrtryId><Id>1</Id><Issr>TDWR</Issr></PrtryId></Id>`

type goodMessage struct {
	changes []string
	adjust  func(*instruction.Instruction)
}

var goodMessages = map[string]goodMessage{
	"deliver": {nil, func(*instruction.Instruction) {}},
	"receive": {[]string{"DELI", "RECE", "CRDT", "DBIT", "RcvgSttlm", "DlvrgSttlm"},
		func(in *instruction.Instruction) { in.Kind, in.From, in.To = instruction.Receive, in.To, in.From }},
	"free": {[]string{"APMT", "FREE", "<SttlmAmt>.*</SttlmAmt>", "", "<TradDt>.*</TradDt>", ""},
		func(in *instruction.Instruction) { in.Kind, in.Currency, in.Amount = instruction.FOP, "", 0 }},
	"face amount": {[]string{"<Unit>500</Unit>", "<FaceAmt>0012.500</FaceAmt>"}, func(in *instruction.Instruction) { in.Quantity = 1250 }},
	"yen":         {[]string{`"USD">497.50`, `"JPY">497.`}, func(in *instruction.Instruction) { in.Currency, in.Amount = "JPY", 497 }},
	"dinars":      {[]string{`"USD">497.50`, `"KWD">.5`}, func(in *instruction.Instruction) { in.Currency, in.Amount = "KWD", 500 }},
	"all that is optional": {[]string{"</SttlmQty>", "$0<AcctOwnr>" + ownParty + "</AcctOwnr>", "<SttlmParams>", "$0<HldInd><Ind>false</Ind></HldInd>",
		"<RcvgSttlmPties>", "<DlvrgSttlmPties><Pty1>" + ownParty + "<SfkpgAcct><Id>1</Id></SfkpgAcct></Pty1></DlvrgSttlmPties>$0"},
		func(*instruction.Instruction) {}},
}

func (g goodMessage) read(t *testing.T) *Message {
	m, err := Read(example(t, g.changes...), Desk{Member: 1, Now: seller.Now, FaceDecimals: 2})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestReading(t *testing.T) {
	for name, good := range goodMessages {
		want := instruction.Instruction{Kind: instruction.Deliver, Ref: "ISO-1", Expiry: time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC).UnixMilli() - 1,
			From: instruction.Account{Member: 1, ID: "1"}, To: instruction.Account{Member: 2, ID: "1"},
			ISIN: "XS0000000017", Quantity: 500, Currency: "USD", Amount: 49750}
		good.adjust(&want)
		if got := good.read(t).Instruction; !bytes.Equal(got.Encode(), want.Encode()) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestNothingIsIgnored(t *testing.T) {
	for _, test := range [][3]string{
		{"</SttlmTpAndAddtlParams>", "$0<Lnkgs><Ref><PoolId>P</PoolId></Ref></Lnkgs>", "Lnkgs/Ref/PoolId: the ledger can't"},
		{"</SttlmAmt>", "$0<SplmtryData/>", "SplmtryData: the ledger can't"},
		{"<Unit>", `<Unit Scale="3">`, "Unit/@Scale: the ledger can't"},
		{"</Unit>", "$0<FaceAmt>5</FaceAmt>", "Unit: the ledger can't"},
		{"<FinInstrmId>", "${0}note", "FinInstrmId: the ledger can't"},
		{"</ISIN>", "$0<ISIN>US0378331005</ISIN>", "only once"},
		{"</Document>", "$0<Document/>", "namespace"},
		{"</SctiesSttlmTxInstr>", "$0<More/>", "expected only"},
		{"<Document", "<!DOCTYPE Document>$0", "DOCTYPE"},
		{"002.11", "001.11", "only urn:iso:std:iso:20022:tech:xsd:sese.023.002.11"},
		{"APMT", "FREE", "SttlmAmt/Amt: the ledger can't"},
		{"DELI(.*)APMT", "RECE${1}FREE", "deliverer's instruction alone"},
		{"NPAR", "PART", "PrtlSttlmInd"},
		{"<SttlmParams>", "$0<HldInd><Ind>true</Ind></HldInd>", "HldInd"},
		{"TRAD<", "REPU<", "SctiesTxTp"},
		{"2027-01-04", "2027-01-05", "send this on that day"},
		{"CRDT", "DBIT", "CdtDbtInd"},
		{"497.50", "497.505", "at most 2 decimals"},
		{"497.50", "-497.50", "SttlmAmt/Amt"},
		{`"USD"`, `"XAU"`, "no minor unit"},
		{">500<", ">500.5<", "Unit"},
		{">500<", ">100000000000000<", "14 digits"},
		{">500<", ">0<", "quantity"},
		{"Unit>", "FaceAmt>", "--face-decimals"},
		{"XS0000000017", "XS0000000018", "isin"},
		{"TDWR", "OTHR", "Issr"},
		{"ISO-1", "/ISO", "TxId"},
		{"<SfkpgAcct><Id>1</Id></SfkpgAcct>\\s*</Pty1>", "</Pty1>", "Pty1/SfkpgAcct/Id: missing"},
		{"</SttlmQty>", "$0<AcctOwnr>" + strings.Replace(ownParty, "1", "3", 1) + "</AcctOwnr>", "is not member 1"},
		{"<RcvgSttlmPties>", "<DlvrgSttlmPties><Pty1><SfkpgAcct><Id>2</Id></SfkpgAcct></Pty1></DlvrgSttlmPties>$0", "differs"},
	} {
		if _, err := Read(example(t, test[0], test[1]), seller); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s as %s: got %v, want %q", test[0], test[1], err, test[2])
		}
	}
}

func answer(m *Message, outcome instruction.Outcome) Reply {
	return m.Answer(&receipt.Receipt{Block: &receipt.Block{Time: uint64(seller.Now.UnixMilli())}, Outcome: outcome})
}

func TestTheConfirmationRepeatsTheTerms(t *testing.T) {
	got, err := flatten(answer(goodMessages["receive"].read(t), instruction.Settled).XML, "sese.025.002.11", "SctiesSttlmTxConf")
	want := map[string]string{
		"TxIdDtls/AcctOwnrTxId": "ISO-1", "TxIdDtls/SctiesMvmntTp": "RECE", "TxIdDtls/Pmt": "APMT",
		"TradDtls/TradDt/Dt/Dt": "2026-12-30", "TradDtls/SttlmDt/Dt/Dt": "2027-01-04", "TradDtls/FctvSttlmDt/Dt/DtTm": "2027-01-04T09:00:00Z",
		"FinInstrmId/ISIN": "XS0000000017", "QtyAndAcctDtls/SttldQty/Qty/Unit": "500", "QtyAndAcctDtls/SfkpgAcct/Id": "1", "SttlmParams/SctiesTxTp/Cd": "TRAD",
		"DlvrgSttlmPties/Pty1/Id/PrtryId/Id": "2", "DlvrgSttlmPties/Pty1/Id/PrtryId/Issr": "TDWR", "DlvrgSttlmPties/Pty1/SfkpgAcct/Id": "1",
		"RcvgSttlmPties/Pty1/Id/PrtryId/Id": "1", "RcvgSttlmPties/Pty1/Id/PrtryId/Issr": "TDWR", "RcvgSttlmPties/Pty1/SfkpgAcct/Id": "1",
		"SttldAmt/Amt": "497.50", "SttldAmt/Amt/@Ccy": "USD", "SttldAmt/CdtDbtInd": "DBIT",
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

// The schemas are ISO's, and are not in the repository.
func TestMessagesFitTheSchemas(t *testing.T) {
	folder := "../../../../shared/iso20022"
	if _, err := os.Stat(folder); err != nil {
		t.Skip("skipped: there is no ../shared/iso20022 beside the repository")
	}
	if _, err := exec.LookPath("xmllint"); err != nil {
		t.Skip("skipped: xmllint is not installed")
	}
	schemas := map[string]string{"sese.023": "sese.023.002.11.xsd", "sese.024": "sese.024.002.12.xsd", "sese.025": "sese.025.002.11.xsd"}
	validate := func(reply Reply) error {
		xmllint := exec.CommandContext(t.Context(), "xmllint", "--noout", "--nonet", "--schema", filepath.Join(folder, schemas[reply.Name]), "-")
		xmllint.Stdin = bytes.NewReader(reply.XML)
		if output, err := xmllint.CombinedOutput(); err != nil {
			return errors.New(string(output))
		}
		return nil
	}
	if validate(Reply{"sese.023", example(t, "DELI", "GIVE")}) == nil {
		t.Fatal("xmllint passes a bad message")
	}
	m := goodMessages["deliver"].read(t)
	messages := []Reply{m.Reject(errors.New(strings.Repeat(`<&"é_@>`, 50)))}
	for _, outcome := range instruction.Outcomes()[1:] {
		messages = append(messages, answer(m, outcome))
	}
	for _, good := range goodMessages {
		messages = append(messages, Reply{"sese.023", example(t, good.changes...)}, answer(good.read(t), instruction.Settled))
	}
	for _, kind := range transactionTypes {
		messages = append(messages, answer(goodMessage{changes: []string{"TRAD<", kind + "<"}}.read(t), instruction.Settled))
	}
	for _, message := range messages {
		if err := validate(message); err != nil {
			t.Errorf("%v%s", err, message.XML)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(example(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Read(data, seller)
		if err != nil {
			return
		}
		if _, err := flatten(answer(m, instruction.Settled).XML, "sese.025.002.11", "SctiesSttlmTxConf"); err != nil || m.Instruction.Sender() != seller.Member {
			t.Fatalf("%+v: %v", m, err)
		}
	})
}
