package iso20022

import (
	"errors"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const bond, sale = "XS0000000017", "deliver.sese.023.xml"

var network = &genesis.File{BIC: "TDWRZZ22XXX", Settlement: genesis.Settlement{ClosedAtWeekends: true},
	Members: []genesis.Member{{ID: 1, BIC: "M001ZZ22XXX"}, {ID: 2, BIC: "M002ZZ22XXX"}, {ID: 3, BIC: "M003ZZ22XXX"}, {ID: 4}}}

func deskOf(member uint64) *Desk {
	return &Desk{Network: network, Owner: must.Get(Founders(network)(Party{Member: member})), Find: Founders(network), Settings: Settings{
		TheirAccounts: map[string]string{"M003ZZ22XXX": "MAIN"}, CashAccounts: map[string]string{"ZZ00BANK0001": "1"},
		FaceDecimals: map[string]int{"US0378331005": 2}}}
}

func read(d *Desk, data []byte) (*Message, instruction.Instruction, Faults) {
	m, faults := Parse(data)
	if faults != nil || m.Kind != SettlementInstruction {
		return m, instruction.Instruction{}, faults
	}
	in, faults, _ := d.ReadInstruction(m)
	return m, in, faults
}

func termsOfSale() instruction.Instruction {
	traded := must.Get(instruction.ParseDate("2026-12-30"))
	return instruction.Instruction{Kind: instruction.Deliver, Ref: "SALE-1", ISIN: bond, Quantity: 500, Currency: "USD", Amount: 50125,
		From: instruction.Account{Member: 1, ID: "1"}, To: instruction.Account{Member: 2, ID: "1"},
		Schedule: instruction.Schedule{Traded: traded, Due: network.Calendar().Start(traded + 1), Wait: true, Priority: instruction.High,
			Matching: instruction.Matching{CommonRef: "DEAL-77", ToClient: "FUNDZZ22XXX"}}}
}

func informative() []byte { return must.Get(os.ReadFile("testdata/informative.xml")) }

type terms = *instruction.Instruction

func unchanged(terms) {}
func free(in terms)   { in.Kind, in.Currency, in.Amount = instruction.DeliverFree, "", 0 }

const (
	secondMember = `<AnyBIC>M002ZZ22XXX</AnyBIC>`
	theirAccount = `M002ZZ22XXX</AnyBIC></Id>\s*<SfkpgAcct><Id>1</Id></SfkpgAcct>`
)

// accepted are changes to the documented sale, and what each does to its terms.
var accepted = map[string]struct {
	changes []string
	adjust  func(terms)
}{
	"as documented":          {nil, unchanged},
	"without a header":       {[]string{"<RequestPayload>.*</AppHdr>", "", "</RequestPayload>", ""}, unchanged},
	"without a wrapper":      {[]string{"</?RequestPayload>", ""}, unchanged},
	"in a network's layers":  {[]string{"<RequestPayload>", "<DataPDU><Body>", "</RequestPayload>", "</Body></DataPDU>", "iso:std:iso:20022:tech", "swift"}, unchanged},
	"with prefixes":          {[]string{`<(/?)([A-Z])`, "<${1}d:$2", `xmlns=`, "xmlns:d="}, unchanged},
	"with a byte order mark": {[]string{`^`, "\ufeff"}, unchanged},
	"an older version":       {[]string{"001.11", "001.09"}, unchanged},
	"variant 002":            {[]string{"023.001.11", "023.002.11"}, unchanged},
	"short BICs":             {[]string{"22XXX", "22"}, unchanged},
	"a member by number":     {[]string{secondMember, "<PrtryId><Id>4</Id><Issr>TDWRZZ22</Issr></PrtryId>"}, func(in terms) { in.To.Member = 4 }},
	"a standing account":     {[]string{theirAccount, "M003ZZ22</AnyBIC></Id>"}, func(in terms) { in.To = instruction.Account{Member: 3, ID: "MAIN"} }},
	"a member by its standing account": {[]string{"<AnyBIC>" + theirAccount, "<PrtryId><Id>MAIN</Id><Issr>TDWR</Issr></PrtryId></Id>"},
		func(in terms) { in.To = instruction.Account{Member: 3, ID: "MAIN"} }},
	"named accounts":       {[]string{"<Id>1<", "<Id>SAFE_01/a<"}, func(in terms) { in.From.ID, in.To.ID = "SAFE_01/a", "SAFE_01/a" }},
	"a client first":       {[]string{"M001ZZ22XXX</Any", "CLNTZZ22</Any"}, func(in terms) { in.Schedule.Matching.FromClient = "CLNTZZ22XXX" }},
	"a branch first":       {[]string{"M001ZZ22XXX</Any", "M001ZZ22LDN</Any"}, unchanged},
	"a client by its code": {[]string{"<AnyBIC>FUNDZZ22XXX</AnyBIC>", "<PrtryId><Id>7</Id><Issr>ECLR</Issr></PrtryId>"}, func(in terms) { in.Schedule.Matching.ToClient = "ECLR/7" }},
	"a client by its name": {[]string{"<AnyBIC>FUNDZZ22XXX</AnyBIC>", "<NmAndAdr><Nm>A Fund</Nm></NmAndAdr>"}, func(in terms) { in.Schedule.Matching.ToClient = "" }},
	"no common reference":  {[]string{"DEAL-77", "NONREF"}, func(in terms) { in.Schedule.Matching.CommonRef = "" }},
	"units":                {[]string{"FaceAmt", "Unit"}, unchanged},
	"hundredths of face":   {[]string{bond, "US0378331005", "500.00", "12.5"}, func(in terms) { in.ISIN, in.Quantity = "US0378331005", 1250 }},
	"yen":                  {[]string{`"USD">501.25`, `"JPY">501.`}, func(in terms) { in.Currency, in.Amount = "JPY", 501 }},
	"dinars":               {[]string{`"USD">501.25`, `"KWD">.5`}, func(in terms) { in.Currency, in.Amount = "KWD", 500 }},
	"free, with a value":   {[]string{"APMT", "FREE"}, free},
	"on hold":              {[]string{"<Ind>false</Ind>", "<Ind>1</Ind><Rsn><Cd><Cd>PTYH</Cd></Cd></Rsn>"}, func(in terms) { in.Schedule.Hold = true }},
	"in parts":             {[]string{"NPAR", "PARQ"}, func(in terms) { in.Schedule.Partial = true }},
	"top priority":         {[]string{"0003", "0002"}, func(in terms) { in.Schedule.Priority = instruction.Top }},
	"normal priority":      {[]string{"0003", "0004"}, func(in terms) { in.Schedule.Priority = instruction.Normal }},
	"no trade date":        {[]string{"<TradDt>.*</TradDt>", ""}, func(in terms) { in.Schedule.Traded = 0 }},
	"a repo":               {[]string{"TRAD<", "REPU<"}, unchanged},
	"said to be matched":   {[]string{"</DealPric>", "$0<MtchgSts><Cd>MACH</Cd></MtchgSts>"}, unchanged},
	"a receipt free of payment": {[]string{"DELI", "RECE", "APMT", "FREE", "RcvgSttlm", "X", "DlvrgSttlm", "RcvgSttlm", "XPties", "DlvrgSttlmPties"},
		func(in terms) {
			free(in)
			in.Kind, in.From, in.To = instruction.ReceiveFree, in.To, in.From
			in.Schedule.Matching.FromClient, in.Schedule.Matching.ToClient = "FUNDZZ22XXX", ""
		}},
	"without matching": {[]string{"APMT", "FREE", "</SctiesTxTp>", "$0<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>"},
		func(in terms) { free(in); in.Kind, in.Schedule.Matching = instruction.FOP, instruction.Matching{} }},
	"between its own accounts": {[]string{"M002", "M001", "</DealPric>", "$0<MtchgSts><Cd>MACH</Cd></MtchgSts>"},
		func(in terms) {
			in.Kind, in.To.Member, in.Schedule.Matching = instruction.DVP, 1, instruction.Matching{}
		}},
}

func TestInstructionsAreReadAsBackOfficesWriteThem(t *testing.T) {
	for name, test := range accepted {
		want := termsOfSale()
		test.adjust(&want)
		if _, got, faults := read(deskOf(1), messagetest.Example(t, sale, test.changes...)); faults != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v\n got %+v\nwant %+v", name, faults, got, want)
		}
	}
	want := termsOfSale()
	want.Schedule.Matching.CommonRef, want.Schedule.NoClaims = "DEAL/77", true
	if _, got, faults := read(deskOf(1), informative()); faults != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("information changed the terms to %+v: %v", got, faults)
	}
	messagetest.Validate(t, informative(), messagetest.Example(t, sale, "023.001", "023.002"), messagetest.Example(t, "receive.sese.023.xml"),
		messagetest.Example(t, "hold.sese.030.xml"), messagetest.Example(t, "cancel.sese.020.xml"))
}

// refused are changes to the documented sale, with the code and some of the words of their one fault.
var refused = [][4]string{
	{"SALE-1", strings.Repeat("x", 36), "REFE", "1 to 35"},
	{"DEAL-77", strings.Repeat("x", 36), "IIND", "at most 35"},
	{"<AnyBIC>FUNDZZ22XXX</AnyBIC>", "<PrtryId><Id>" + strings.Repeat("é", 35) + "</Id><Issr>ECLR</Issr></PrtryId>", "ICUS", "at most 71"},
	{"DELI", "GIVE", "OTHR", "DELI or RECE"},
	{"<Dt><Dt>2026-12-31</Dt></Dt>", "<DtCd><Cd>WISS</Cd></DtCd>", "DDAT", "must be a date"},
	{"2026-12-31", "2027-01-02", "DDAT", "The next is 2027-01-04"},
	{"</SttlmAmt>", "<ValDt><Dt>2027-01-04</Dt></ValDt>$0", "DDAT", "ValDt differs"},
	{"<Dt>2026-12-30", "<Dt>2027-01-01", "DTRD", "no later"},
	{bond, "XS0000000018", "DSEC", "check digit"},
	{"<ISIN>.*</ISIN>", "", "DSEC", "no ISIN"},
	{"500.00", "500.50", "DQUA", "multiple of 1"},
	{"500.00", "0", "DQUA", "above zero"},
	{"FaceAmt", "AmtsdVal", "DQUA", "amortised"},
	{"</FaceAmt>", "$0<Unit>5</Unit>", "DQUA", "one FaceAmt or Unit"},
	{"501.25", "501.255", "DMON", "multiple of USD 0.01"},
	{"501.25", "-501.25", "DMON", "above zero"},
	{"CRDT", "DBIT", "DMON", "must be CRDT"},
	{"<SttlmAmt>.*</SttlmAmt>", "", "DMON", "needs a SttlmAmt"},
	{`"USD">501`, `"USD" Ccy="EUR">501`, "NCRR", "three capital"},
	{`(<RcvgSttlmPties>.*?)TDWRZZ22XXX`, "${1}OTHRZZ22XXX", "DEPT", "no links"},
	{"M002ZZ22XXX", "STRGZZ22XXX", "ICAG", "STRGZZ22XXX, which is not a member"},
	{secondMember, "<PrtryId><Id>2</Id><Issr>ECLR</Issr></PrtryId>", "ICAG", "ECLR 2"},
	{secondMember, "<PrtryId><Id>MAIN</Id><Issr>ECLR</Issr></PrtryId>", "ICAG", "ECLR MAIN"},
	{secondMember, "$0<PrtryId><Id>3</Id><Issr>TDWR</Issr></PrtryId>", "ICAG", "not a member"},
	{"<RcvgSttlmPties>.*</RcvgSttlmPties>", "", "ICAG", "must name the member"},
	{"M001ZZ22XXX</Any", "M003ZZ22XXX</Any", "ICAG", "acts for M001ZZ22XXX"},
	{"</SttlmQty>", "$0<AcctOwnr><Id><AnyBIC>M003ZZ22</AnyBIC></Id></AcctOwnr>", "SAFE", "acts for"},
	{theirAccount, "M002ZZ22</AnyBIC></Id>", "SAFE", "no standing account"},
	{"M001ZZ22XXX</AnyBIC></Id>", "$0<SfkpgAcct><Id>2</Id></SfkpgAcct>", "SAFE", "your own chain"},
	{`</SttlmQty>\s*<SfkpgAcct>.*?</SfkpgAcct>`, "</SttlmQty>", "SAFE", "must name your account"},
	{"</QtyAndAcctDtls>", "<CshAcct><Prtry>2</Prtry></CshAcct>$0", "CASH", "has not been told"},
	{"<SttlmAmt>", "<CshPties><Cdtr><Id><AnyBIC>M003ZZ22</AnyBIC></Id></Cdtr></CshPties>$0", "CASH", "only between"},
	{"</OthrAmts>", "$0<DgtlPmtSttlm/>", "CASH", "tokens"},
	{"</QtyAndAcctDtls>", "<SfkpgPlc><SfkpgPlcFrmt><TpAndId><SfkpgPlcTp>ICSD</SfkpgPlcTp><Id>OTHRZZ22</Id></TpAndId></SfkpgPlcFrmt></SfkpgPlc>$0", "INPS", "OTHRZZ22"},
	{"<TradDtls>", "<Lnkgs><PrcgPos><Cd>AFTE</Cd></PrcgPos></Lnkgs>$0", "INVL", "by its TxId"},
	{"<TradDtls>", "<Lnkgs><PrcgPos><Cd>AFTE</Cd></PrcgPos><Ref><SctiesSttlmTxId>Cafe\u0301-1</SctiesSttlmTxId></Ref></Lnkgs>$0", "INVL", "composed form"},
	{"</CmonId>", "$0<RcncltnInd>true</RcncltnInd>", "OTHR", "only for reconciliation"},
	{"</SctiesTxTp>", "$0<SttlmTxCond><Cd>PHYS</Cd></SttlmTxCond>", "PHYS", "book entries"},
	{"</SctiesTxTp>", "$0<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>", "SETS", "without matching"},
	{"</SttlmParams>", "<DlvrgSctiesSubBalTp><Id>BLOK</Id></DlvrgSctiesSubBalTp>$0", "SETS", "sub-balance"},
	{"<Ind>false</Ind>", "<Ind>true</Ind><Rsn><Cd><Cd>CSDH</Cd></Cd></Rsn>", "SETS", "PTYH"},
	{"NPAR", "SOME", "SETS", "PrtlSttlmInd"},
	{"<Ind>false", "<Ind>yes", "OTHR", "true or false"},
	{"HldInd", "HoldInd", "OTHR", "SttlmParams holds HoldInd"},
	{"</ISIN>", "$0<ISIN>US0378331005</ISIN>", "OTHR", "appears twice"},
	{"</CreDt>", "$0<CpyDplct>COPY</CpyDplct>", "OTHR", "a copy"},
	{"</Document>", "$0<Document/>", "OTHR", "one Document"},
	{"xsd:sese.023", "xsd:sese.033", "OTHR", "are read"},
	{"UTF-8", "UTF-16", "OTHR", "only UTF-8"},
	{"</RequestPayload>", "", "OTHR", "as XML"},
	{"<RequestPayload>", `<!DOCTYPE a [<!ENTITY b SYSTEM "file:///etc/passwd">]>$0`, "OTHR", "DOCTYPE"},
	{"</TxId>", "$0" + strings.Repeat("<ReqDtls/>", maxRequests+1), "OTHR", "at most 32 requests"},
	{"SALE-1", "&b;", "OTHR", "as XML"},
	{"SALE-1", strings.Repeat("<a>", 1000), "OTHR", "too deeply"},
	{"SALE-1", strings.Repeat("<a/>", 10_000), "OTHR", "too many"},
	{"SALE-1", strings.Repeat(" ", MaxSize), "OTHR", "more than"},
}

var wholeSentence = regexp.MustCompile(`^[A-Z].{20,208}\.$`)

func TestWhatWouldChangeTheSettlementIsRefusedWithItsCodeAndASentence(t *testing.T) {
	var replies [][]byte
	for _, test := range refused {
		for _, variant := range []string{"023.001.11", "023.002.11"} {
			m, _, faults := read(deskOf(1), messagetest.Example(t, sale, "023.001.11", variant, test[0], test[1]))
			if len(faults) != 1 || faults[0].Code != test[2] || !strings.Contains(faults[0].Sentence, test[3]) || !wholeSentence.MatchString(faults[0].Sentence) {
				t.Fatalf("%s as %.60s: got %v, want %s and %q", test[0], test[1], faults, test[2], test[3])
			}
			replies = append(replies, encode(m.Reject(0, faults)))
		}
	}
	messagetest.Validate(t, replies...)
}

func TestAnIDThatFitsTwoMembersNamesNeither(t *testing.T) {
	for id, standing := range map[string]map[string]string{"2": {"M003ZZ22XXX": "2"}, "MAIN": {"M003ZZ22XXX": "MAIN", "4": "MAIN"}} {
		d := deskOf(1)
		d.TheirAccounts = standing
		_, _, faults := read(d, messagetest.Example(t, sale, secondMember, "<PrtryId><Id>"+id+"</Id><Issr>TDWR</Issr></PrtryId>"))
		if len(faults) != 1 || !strings.Contains(faults[0].Sentence, "several members") {
			t.Errorf("%s: got %v", id, faults)
		}
	}
}

func TestAFailingDirectoryIsNoReasonToReject(t *testing.T) {
	d, down := deskOf(1), errors.New("the network is down")
	d.Find = func(Party) (Party, error) { return Party{}, down }
	m, _ := Parse(messagetest.Example(t, sale))
	if _, _, err := d.ReadInstruction(m); err != down {
		t.Errorf("got %v", err)
	}
}

func TestRequestsAreRead(t *testing.T) {
	const hold, cancel = "hold.sese.030.xml", "cancel.sese.020.xml"
	for _, test := range []struct {
		message []byte
		want    string
	}{
		{messagetest.Example(t, cancel), "CANCEL SALE-1"},
		{messagetest.Example(t, cancel, "002.07", "001.06"), "CANCEL SALE-1"},
		{messagetest.Example(t, cancel, "SALE-1", "NONREF"), "NRGN"},
		{messagetest.Example(t, cancel, "SALE-1", "Cafe\u0301-1"), "NRGN"},
		{messagetest.Example(t, cancel, "<SfkpgAcct>", "<AcctOwnr><Id><AnyBIC>M002ZZ22</AnyBIC></Id></AcctOwnr>$0"), "SAFE"},
		{messagetest.Example(t, hold), "HOLD SALE-1"},
		{messagetest.Example(t, hold, "<ReqDtls>.*</ReqDtls>", "$0$0", "true(.*true)", "false$1"), "RELEASE SALE-1 HOLD SALE-1"},
		{messagetest.Example(t, hold, "<HldInd>", "<Prty><Nmrc>0002</Nmrc></Prty>$0"), "INVM"},
		{messagetest.Example(t, hold, "<ReqDtls>.*</ReqDtls>", ""), "NRGN"},
	} {
		m, _ := Parse(test.message)
		var got []string
		for _, request := range must.Get(deskOf(1).ReadRequests(m)) {
			if request.Faults != nil {
				got = append(got, request.Faults[0].Code)
			} else {
				got = append(got, request.Instruction.Kind.String(), request.Instruction.Target)
			}
		}
		if strings.Join(got, " ") != test.want {
			t.Errorf("got %v, want %s, from\n%s", got, test.want, test.message)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(informative())
	for _, name := range []string{sale, "hold.sese.030.xml", "cancel.sese.020.xml", "query.semt.021.xml"} {
		f.Add(messagetest.Example(f, name))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, reply := range everyReplyTo(data) {
			if _, err := parse(reply); err != nil && len(reply) <= MaxSize {
				t.Fatalf("%v in\n%s", err, reply)
			}
		}
		m, in, faults := read(deskOf(1), data)
		in.Expiry = 1
		if m.Kind == SettlementInstruction && faults == nil && (in.ValidateUnsigned() != nil || in.Sender() != 1) {
			t.Fatalf("%+v passed: %v", in, in.ValidateUnsigned())
		}
	})
}
