// Package iso20022 translates between ISO 20022's settlement messages and the ledger's
// instructions and receipts. docs/iso20022.md is the same for a back office. The package
// keeps no state, and has no clock, disk or network: package gateway supplies those.
//
// Each element and code of a message is acted on, harmless or refused, as vocabulary.txt says. Any other is refused too.
package iso20022

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// A Kind is a kind of message, whatever its variant and version.
type Kind string

// The kinds that are read.
const (
	SettlementInstruction Kind = "sese.023"
	RepoInstruction       Kind = "sese.033"
	PledgeInstruction     Kind = "semt.013"
	WithdrawalRequest     Kind = "camt.050"
	CancellationRequest   Kind = "sese.020"
	ModificationRequest   Kind = "sese.030"
	StatementQuery        Kind = "semt.021"
)

// The kinds that are written.
const (
	StatusAdvice       Kind = "sese.024"
	Confirmation       Kind = "sese.025"
	CancellationAdvice Kind = "sese.027"
	Allegement         Kind = "sese.028"
	ModificationAdvice Kind = "sese.031"
	RepoAdvice         Kind = "sese.034"
	RepoConfirmation   Kind = "sese.035"
	PledgeConfirmation Kind = "semt.015"
	Generation         Kind = "sese.032"
	WithdrawalReceipt  Kind = "camt.025"
	HoldingsReport     Kind = "semt.002"
	PostingReport      Kind = "semt.017"
	CashStatement      Kind = "camt.053"
	CashNotification   Kind = "camt.054"
)

// IsInstruction reports whether a message of this kind has a TxId, and asks for one instruction under it.
func (k Kind) IsInstruction() bool {
	return k == SettlementInstruction || k == RepoInstruction || k == PledgeInstruction || k == WithdrawalRequest
}

// IsConfirmation reports whether a reply of this kind says that securities have moved.
func (k Kind) IsConfirmation() bool {
	return k == Confirmation || k == RepoConfirmation || k == PledgeConfirmation
}

// definitions gives the element inside each kind's Document and, for a kind that the gateway writes, the version of
// each variant. Variant 002 restricts 001 to what an ISO 15022 message can hold.
var definitions = map[Kind]struct{ root, full, restricted string }{
	SettlementInstruction: {root: "SctiesSttlmTxInstr"},
	RepoInstruction:       {root: "SctiesFincgInstr"},
	PledgeInstruction:     {root: "IntraPosMvmntInstr"},
	WithdrawalRequest:     {root: "LqdtyCdtTrf"},
	CancellationRequest:   {root: "SctiesTxCxlReq"},
	ModificationRequest:   {root: "SctiesSttlmCondsModReq"},
	StatementQuery:        {root: "SctiesStmtQry"},
	StatusAdvice:          {"SctiesSttlmTxStsAdvc", "001.14", "002.12"},
	Confirmation:          {"SctiesSttlmTxConf", "001.13", "002.11"},
	CancellationAdvice:    {"SctiesTxCxlReqStsAdvc", "001.09", "002.07"},
	Allegement:            {"SctiesSttlmTxAllgmtNtfctn", "001.12", ""},
	ModificationAdvice:    {"SctiesSttlmCondModStsAdvc", "001.11", "002.09"},
	RepoAdvice:            {"SctiesFincgStsAdvc", "001.11", ""},
	RepoConfirmation:      {"SctiesFincgConf", "001.13", ""},
	PledgeConfirmation:    {"IntraPosMvmntConf", "001.10", ""},
	Generation:            {"SctiesSttlmTxGnrtnNtfctn", "001.13", ""},
	WithdrawalReceipt:     {"Rct", "001.09", ""},
	HoldingsReport:        {"SctiesBalCtdyRpt", "001.12", ""},
	PostingReport:         {"SctiesTxPstngRpt", "001.14", ""},
	CashStatement:         {"BkToCstmrStmt", "001.14", ""},
	CashNotification:      {"BkToCstmrDbtCdtNtfctn", "001.14", ""},
}

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	headerVersion   = "head.001.001.04"
	// noReference is ISO's word for a reference that is mandatory and unknown.
	noReference = "NONREF"
	// maxRequests bounds the instructions and replies that one message can cause.
	maxRequests    = 32
	usualReplySize = 4 << 10
)

// definitionPattern matches the end of a Document's namespace, such as sese.023.001.12. Networks put prefixes of their
// own before it.
var definitionPattern = regexp.MustCompile(`([a-z]{4}\.[0-9]{3})\.(00[12])\.[0-9]{2}$`)

// A Message is one that a back office has sent. The zero Message stands for none at all.
type Message struct {
	// Kind is empty if the file is not one of the kinds of message that are read.
	Kind Kind
	// PossibleDuplicate means that the message says that it may have been sent before.
	PossibleDuplicate bool

	definition string
	restricted bool
	// isOtherCash marks a cash message of a kind that is not read, and otherID is its MsgId.
	isOtherCash bool
	otherID     string
	// header is the AppHdr. wrapper is the file's outermost element, if the AppHdr is a child of it.
	header, wrapper *element
	body            *element
}

// Parse finds the message in a file, inside whatever envelope. Even if there is a fault,
// there is a Message with which to answer.
func Parse(data []byte) (*Message, Faults) {
	m := new(Message)
	file, err := parse(data)
	if err != nil {
		return m, fault("OTHR", "The file can't be read as XML: %.150v.", err)
	}
	documents, headers := file.find("Document"), file.find("AppHdr")
	if len(documents) != 1 || len(headers) > 1 {
		return m, fault("OTHR", "A file must hold one Document and at most one AppHdr, and this has %d and %d.", len(documents), len(headers))
	}
	if len(headers) == 1 {
		m.header, m.wrapper = headers[0], when(file.chosen().has("AppHdr"), file.chosen())
	}
	parts, body := definitionPattern.FindStringSubmatch(documents[0].namespace), documents[0].chosen()
	if parts == nil || body == nil || definitions[Kind(parts[1])].root != body.name || definitions[Kind(parts[1])].full != "" {
		if m.isOtherCash = parts != nil && strings.HasPrefix(parts[1], "camt."); m.isOtherCash && body != nil {
			m.otherID = body.textAt("MsgHdr/MsgId", "GrpHdr/MsgId")
		}
		return m, fault("OTHR", "Only sese.020, 023, 030 and 033, semt.013 and 021, and camt.050 are read, and the Document's namespace is '%.70s'.", documents[0].namespace)
	}
	m.Kind, m.definition, m.restricted, m.body = Kind(parts[1]), parts[0], parts[2] == "002", body
	if m.Kind == RepoInstruction {
		adoptSynonyms(body)
	}
	m.PossibleDuplicate = file.marksPossibleDuplicate()
	if len(body.all("ReqDtls")) > maxRequests {
		return m, fault("OTHR", "A message may hold at most %d requests, so none of these has been acted on.", maxRequests)
	}
	return m, m.screenHeader()
}

// find returns the outermost elements of a name.
func (e *element) find(name string) (found []*element) {
	for _, child := range e.children {
		if child.name == name {
			found = append(found, child)
		} else {
			found = append(found, child.find(name)...)
		}
	}
	return found
}

// A Fault is a reason to reject a message: one of ISO's codes, and a sentence.
type Fault struct {
	Code     string `json:"code"`
	Sentence string `json:"sentence"`
}

// Faults are all that is wrong with one message.
type Faults []Fault

func fault(code, format string, arguments ...any) Faults {
	return Faults{{code, fmt.Sprintf(format, arguments...)}}
}

// A Reply is a message for the back office.
type Reply struct {
	Kind Kind

	restricted bool
	// isSecondSide is set for the payer's reply about a claim between own accounts.
	isSecondSide bool
	body         []*element
	// cause is the message that is answered.
	cause *Message
}

// Encode returns a reply's file. It has a header, with this id and time, if what it answers had one.
func (d *Desk) Encode(r Reply, id string, now time.Time) []byte {
	definition := string(r.Kind) + "." + definitions[r.Kind].full
	if r.restricted && definitions[r.Kind].restricted != "" {
		definition = string(r.Kind) + "." + definitions[r.Kind].restricted
	}
	if strings.HasPrefix(string(r.Kind), "camt.") { // These have an id and a time of their own.
		r.body = join(list(group(pick(r.Kind == WithdrawalReceipt, "MsgHdr", "GrpHdr"), leaf("MsgId", id), leaf("CreDtTm", dateTime(now)))), r.body)
	}
	root := group("Document/"+definitions[r.Kind].root, r.body...)
	root.namespace = namespacePrefix + definition
	if r.cause.header != nil || r.cause.Kind == "" && d.Headers {
		header := group("AppHdr", group("Fr", d.depositoryInHeader()), group("To", d.Owner.inHeader()),
			leaf("BizMsgIdr", id), leaf("MsgDefIdr", definition), leaf("CreDt", dateTime(now)), d.related(r.cause))
		header.namespace = namespacePrefix + headerVersion
		root = r.cause.wrap(header, root)
	}
	return root.appendTo(append(make([]byte, 0, usualReplySize), xml.Header...), 0)
}

// related repeats the header of the message that is answered.
func (d *Desk) related(cause *Message) *element {
	created, valid := cause.created()
	if year := created.instant.UTC().Year(); !valid || year < 1 || year > 9999 || cause.Kind == "" || cause.ID() == "" {
		return nil
	}
	return group("Rltd", group("Fr", d.Owner.inHeader()), group("To", d.depositoryInHeader()),
		leaf("BizMsgIdr", cause.ID()), leaf("MsgDefIdr", cause.definition), leaf("CreDt", strings.TrimSuffix(dateTime(created.instant), pick(created.zoned, "", "Z"))))
}

var plainName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9]{0,34}$`)

// wrap puts a reply's header and document inside one element. ISO defines no such element, so wrap uses the one that
// the message came in, or else Envelope.
func (m *Message) wrap(header, document *element) *element {
	wrapper := group("Envelope", header, document)
	if m.wrapper != nil && plainName.MatchString(m.wrapper.name) && m.wrapper.name != "Document" {
		wrapper.name, wrapper.namespace = m.wrapper.name, m.wrapper.namespace
	}
	return wrapper
}

func (d *Desk) depositoryInHeader() *element {
	return group("FIId/FinInstnId", cmp.Or(leaf("BICFI", d.Network.BIC), leaf("Othr/Id", memberScheme)))
}

func dateTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
