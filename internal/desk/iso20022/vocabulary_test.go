package iso20022

import (
	"cmp"
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

type schemaElement struct {
	Name string `xml:"name,attr"`
	Type string `xml:"type,attr"`
	Most string `xml:"maxOccurs,attr"`
}

type schemaType struct {
	Name     string          `xml:"name,attr"`
	Sequence []schemaElement `xml:"sequence>element"`
	Choice   []schemaElement `xml:"choice>element"`
	Codes    []struct {
		Value string `xml:"value,attr"`
	} `xml:"restriction>enumeration"`
}

// A schemaWalk visits each element and code of a schema, but for those inside an element that is refused whole.
type schemaWalk struct {
	*testing.T
	types   map[string]schemaType
	visited int
}

func (w *schemaWalk) visit(path string, of schemaType, known *content) {
	if known.anything {
		return
	}
	for _, code := range of.Codes {
		if w.visited++; known.values[code.Value].treatment == "" {
			w.Errorf("%s %s has no verdict", path, code.Value)
		}
	}
	for _, e := range slices.Concat(of.Sequence, of.Choice) {
		w.visited++
		switch listed := known.parts[cmp.Or(repoSynonyms[e.Name], e.Name)]; {
		case listed == nil:
			w.Errorf("%s/%s has no verdict", path, e.Name)
		case listed.repeats != (e.Most != "" && e.Most != "1"):
			w.Errorf("%s/%s has maxOccurs %q", path, e.Name, e.Most)
		case e.Name == "OpngSttlmDt":
			w.visit(path+"/"+e.Name, w.types[e.Type], listed.parts["Dt"].content)
		case listed.treatment != isRefused:
			w.visit(path+"/"+e.Name, w.types[e.Type], listed.content)
		}
	}
}

func TestEveryElementAndCodeOfTheSchemasHasAVerdict(t *testing.T) {
	for kind, group := range map[string]string{"sese.020": "sese.020", "sese.023": "sese.023", "sese.030": "sese.030", "sese.033": "sese.033", "semt.013": "semt.013", "camt.050": "camt.050", "semt.021": "semt.021", "head.001": "header"} {
		paths := must.Get(filepath.Glob(filepath.Join(messagetest.Schemas(t), kind+".*.xsd")))
		if len(paths) == 0 {
			t.Errorf("there is no schema of %s", kind)
		}
		for _, path := range paths {
			var schema struct {
				Types []schemaType `xml:",any"`
			}
			must.Do(xml.Unmarshal(must.Get(os.ReadFile(path)), &schema))
			w := schemaWalk{T: t, types: map[string]schemaType{}}
			for _, each := range schema.Types {
				w.types[each.Name] = each
			}
			root := w.types["BusinessApplicationHeaderV"+strings.Split(filepath.Base(path), ".")[3]]
			if group != "header" {
				root = w.types[w.types["Document"].Sequence[0].Type]
			}
			if w.visit(filepath.Base(path), root, vocabulary()[group]); w.visited < 15 {
				t.Errorf("the walk has missed most of %s", path)
			}
			t.Log(filepath.Base(path), w.visited)
		}
	}
}

// A verdict of "acted" on a name that no code mentions would be the old fault again, under a better name.
func TestEachVerdictHasAReasonOrCodeThatActs(t *testing.T) {
	var source string
	for _, name := range strings.Fields("claim conditions contradictions dates desk header instruction links matching parties pledge query repo request withdrawal") {
		source += string(must.Get(os.ReadFile(name + ".go")))
	}
	source += "NMAT AmtsdVal SchmeNm" // The first two are each the case that is left over, and the last is part of a form.
	var check func(name string, v verdict, c *content)
	check = func(name string, v verdict, c *content) {
		if v.treatment != isActedOn {
			if v.reason == "" || v.treatment != isHarmless && len(v.code) != 4 {
				t.Errorf("%s has the verdict %v", name, v)
			}
			return
		}
		if len(c.parts)+len(c.values) == 0 && !strings.Contains(source, name) {
			t.Errorf("nothing acts on %s", name)
		}
		for value, v := range c.values {
			check(value, v, new(content))
		}
		for name, w := range c.parts {
			check(name, w.verdict, w.content)
		}
	}
	for name, group := range vocabulary() {
		check(name, verdict{treatment: isActedOn}, group)
	}
}

func TestWhatSaysNotToDeliverIsRefusedHoweverItIsWritten(t *testing.T) {
	for _, test := range [][3]string{
		{"</SctiesTxTp>", "$0<SttlmTxCond><Cd>RPTO</Cd></SttlmTxCond>", "SETS"},
		{"</SctiesTxTp>", "$0<SttlmTxCond><Cd>NOMC</Cd></SttlmTxCond><SttlmTxCond><Cd>TRIP</Cd></SttlmTxCond>", "SETS"},
		{"</SctiesTxTp>", "$0<SttlmTxCond><Prtry><Id>RPTO</Id><Issr>BANK</Issr></Prtry></SttlmTxCond>", "SETS"},
		{"</SctiesTxTp>", "$0<SttlmTxCond><Cd>rpto</Cd></SttlmTxCond>", "OTHR"},
		{"</SctiesTxTp>", "$0<SttlmTxCond>RPTO</SttlmTxCond>", "OTHR"},
		{"</SctiesTxTp>", `$0<SttlmTxCond Cd="RPTO"/>`, "OTHR"},
		{"</SctiesTxTp>", "$0<SttlmTxCond><Cd>FRCL</Cd></SttlmTxCond>", "SETS"},
		{"APMT(.*</SctiesTxTp>)", "FREE$1<SttlmTxCond><Cd>UNEX</Cd></SttlmTxCond>", "SETS"},
		{"</SttlmParams>", "<RpTp><Cd>RATE</Cd></RpTp>$0", "SETS"},
		{"</SttlmParams>", "<BlckTrad><Cd>BLPA</Cd></BlckTrad>$0", "SETS"},
		{"</CmonId>", "$0<RcncltnInd>TRUE</RcncltnInd>", "OTHR"},
		{"</OthrAmts>", "<HldInd>true</HldInd>$0", "OTHR"},
		{"</ISIN>", "<Not/>$0", "OTHR"},
		{"</SttlmDt>", "$0<LateDlvryDt><Dt>2027-02-01</Dt></LateDlvryDt>", "DDAT"},
		{"<AnyBIC>TDWRZZ22XXX</AnyBIC>", "<NmAndAdr><Nm>Another</Nm></NmAndAdr>", "DEPT DEPT"},
		{"<AnyBIC>TDWRZZ22XXX</AnyBIC>", "<Ctry>BE</Ctry>", "DEPT DEPT"},
		{"</CreDt>", "$0<CpyDplct>DUPL</CpyDplct>", "REFE"},
		{"</CreDt>", "$0<BizPrcgDt>2030-01-01T00:00:00Z</BizPrcgDt>", "OTHR"},
		{"</CreDt>", "$0<TstInd>true</TstInd>", "OTHR"},
		{"</OthrAmts>", `$0<SplmtryData><Envlp><X xmlns="urn:iso:std:iso:20022:tech:xsd:supl.021.001.01"/></Envlp></SplmtryData>`, "OTHR"},
	} {
		if got := verdictOn(deskOf(1), messagetest.Example(t, sale, test[0], test[1])); got != test[2] {
			t.Errorf("%s: got %s, want %s", test[1], got, test[2])
		}
	}
}

func TestASettlementTimeAndItsZoneAreHonoured(t *testing.T) {
	for given, want := range map[string]string{
		"<DtTm>2026-12-31T23:59:00Z</DtTm>":      "2026-12-31T23:59:00.000Z",
		"<DtTm>2026-12-31T22:00:00-05:00</DtTm>": "2027-01-01T03:00:00.000Z",
		"<DtTm>2026-12-31T08:00:00+09:00</DtTm>": "2026-12-30T23:00:00.000Z",
		"<DtTm>2026-12-31T24:00:00Z</DtTm>":      "2027-01-01T00:00:00.000Z",
		"<DtTm>2026-12-31T10:00:00.0001Z</DtTm>": "2026-12-31T10:00:00.001Z",
		"<DtTm>2026-12-31T00:00:00</DtTm>":       "2026-12-31T00:00:00.000Z",
		"<Dt>2026-12-31+01:00</Dt>":              "2026-12-31T00:00:00.000Z",
		"<DtTm>2027-01-01T22:00:00-05:00</DtTm>": "DDAT", // a Saturday here
		"<DtTm>2026-12-31T10:00:00</DtTm>":       "DDAT",
		"<DtTm>2026-12-31T24:00:01Z</DtTm>":      "DDAT",
		"<DtTm>2026-12-31</DtTm>":                "DDAT",
		"<Dt>2026-12-319</Dt>":                   "DDAT",
		"<Dt>2026-12-31T23:59:00Z</Dt>":          "DDAT",
	} {
		m, in, faults := read(deskOf(1), messagetest.Example(t, sale, "<Dt>2026-12-31</Dt>", given))
		got := dateTime(time.UnixMilli(in.Schedule.Due))
		if faults != nil {
			got = faults[0].Code
		} else if shown := deskOf(1).trade(&in, m).settlementDate(0).textAt("Dt/Dt", "Dt/DtTm"); shown != strings.TrimSuffix(want, "T00:00:00.000Z") {
			t.Errorf("%s: replies say %s", given, shown)
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", given, got, want)
		}
	}
}

func TestARequestThatContradictsItsTradeIsRefused(t *testing.T) {
	const details = `<TxDtls><FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId><TradDt><Dt><Dt>2026-12-30</Dt></Dt></TradDt>
		<SttlmDt><Dt><Dt>2026-12-31</Dt></Dt></SttlmDt><SttlmQty><Qty><FaceAmt>500</FaceAmt></Qty></SttlmQty>
		<SttlmAmt><Amt Ccy="USD">501.25</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt><RcvgSttlmPties><Dpstry><Id><AnyBIC>TDWRZZ22</AnyBIC></Id></Dpstry>
		<Pty1><Id><AnyBIC>M002ZZ22</AnyBIC></Id><SfkpgAcct><Id>1</Id></SfkpgAcct></Pty1><Pty2><Id><AnyBIC>FUNDZZ22</AnyBIC></Id></Pty2></RcvgSttlmPties></TxDtls>`
	const addition = `<AddtlInf><AcctOwnrTxId>SALE-1</AcctOwnrTxId><SfkpgAcct><Id>1</Id></SfkpgAcct><FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId>
		<Qty><Unit>500</Unit></Qty><RcvgPty1><Id><AnyBIC>M002ZZ22</AnyBIC></Id></RcvgPty1></AddtlInf>`
	d := deskOf(1)
	source, terms, _ := read(d, messagetest.Example(t, sale))
	faultsOf := func(data []byte) Faults {
		m, _ := Parse(data)
		request := must.Get(d.ReadRequests(m))[0]
		return append(request.Faults, must.Get(d.Contradictions(request, &terms, source))...)
	}
	for message, changes := range map[string][]string{
		string(messagetest.Example(t, "cancel.sese.020.xml", "</SfkpgAcct>", "$0"+details)): {
			"DELI", "RECE", "APMT", "FREE", ">1(</Id></SfkpgAcct><TxDtls>)", ">2$1", ">1(</Id></SfkpgAcct></Pty1>)", ">2$1", bond, "US0378331005", "12-30", "12-29",
			"12-31", "12-30", ">500<", ">7<", "501.25", "501.26", "USD", "EUR", "CRDT", "DBIT", "TDWR", "OTHR", "M002", "M003", "M002", "STRG", "FUND", "ELSE"},
		string(messagetest.Example(t, "hold.sese.030.xml", "</Ref>", "<CmonId>DEAL-77</CmonId>$0", "</ReqDtls>", "$0"+addition)): {
			`>1(</Id></SfkpgAcct>\s)`, ">2$1", ">1(</Id></SfkpgAcct><)", ">2$1", "DEAL-77", "DEAL-78", bond, "US0378331005", ">500<", ">7<", "M002", "M003",
			"(<AddtlInf><AcctOwnrTxId>)SALE-1", "${1}SALE-2"},
	} {
		if faults := faultsOf([]byte(message)); faults != nil {
			t.Errorf("a request that agrees has %v", faults)
		}
		for change := range slices.Chunk(changes, 2) {
			if faults := faultsOf(messagetest.Change(t, []byte(message), change...)); len(faults) != 1 {
				t.Errorf("%q: got %v", change, faults)
			}
		}
	}
}

func TestAReplyQuotesAHeaderOfLocalTimeOrOfSWIFTsOlderKind(t *testing.T) {
	for _, header := range []string{"<BizMsgIdr>M-1</BizMsgIdr><CreDt>2026-12-30T10:00:00</CreDt>", "<MsgRef>M-1</MsgRef><CrDate>2026-12-30T10:00:00</CrDate>"} {
		replies := everyReplyTo(messagetest.Example(t, sale, "<BizMsgIdr>.*</CreDt>", header))
		if lacks := messagetest.Lacks(replies[1], "<Rltd>.*>M-1<.*>2026-12-30T10:00:00.000<"); lacks != "" {
			t.Errorf("%s is not in\n%s", lacks, replies[1])
		}
		messagetest.Validate(t, replies...)
	}
}
