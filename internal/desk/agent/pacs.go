package agent

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// creditTransfer returns a pacs.009. The payment's ID is its MsgId, InstrId and UETR.
func creditTransfer(p Payment, payer, payee Bank, now time.Time) []byte {
	id := hex.EncodeToString(p.ID[:])
	return fmt.Appendf(nil, `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
    <CdtTrfTxInf>
      <PmtId><InstrId>%[1]s</InstrId><EndToEndId>%[3]s</EndToEndId><UETR>%[4]s</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="%[5]s">%[6]s</IntrBkSttlmAmt>
      <IntrBkSttlmDt>%[7]s</IntrBkSttlmDt>
      %[8]s
      %[9]s
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
`, id, now.UTC().Format(time.RFC3339), escaped(p.CommonRef), strings.Join([]string{id[:8], id[8:12], id[12:16], id[16:20], id[20:]}, "-"),
		p.Currency, instruction.FormatAmount(p.Currency, p.Amount), now.Format(time.DateOnly), payer.as("Dbtr"), payee.as("Cdtr"))
}

func (b Bank) as(role string) string {
	party := fmt.Sprintf("<%s><FinInstnId><BICFI>%s</BICFI></FinInstnId></%[1]s>", role, b.BIC)
	if b.Account == "" {
		return party
	}
	return fmt.Sprintf("%s<%sAcct><Id><Othr><Id>%s</Id></Othr></Id></%[2]sAcct>", party, role, escaped(b.Account))
}

func escaped(text string) string {
	var out strings.Builder
	_ = xml.EscapeText(&out, []byte(text)) // A Builder can't fail.
	return out.String()
}

// An answer says that a payment is final, one way or the other.
type answer struct {
	id     string
	isPaid bool
	// reasons are the codes of a rejection.
	reasons string
}

func (a *answer) refusal() error {
	if a == nil || a.isPaid {
		return nil
	}
	return Refusal(strings.TrimSpace("rejected " + a.reasons))
}

// encode keeps of a report only what readAnswers needs for one payment.
func (a answer) encode() []byte {
	status := map[bool]string{true: "ACSC", false: "RJCT"}[a.isPaid]
	return fmt.Appendf(nil, "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlInstrId>%s</OrgnlInstrId><TxSts>%s</TxSts><StsRsnInf><Rsn><Prtry>%s</Prtry></Rsn></StsRsnInf></TxInfAndSts></FIToFIPmtStsRpt>\n",
		a.id, status, escaped(a.reasons))
}

// A status is that of a transaction, or of a whole message.
type status struct {
	Message        string   `xml:"OrgnlMsgId"`
	ItsMessage     string   `xml:"OrgnlGrpInf>OrgnlMsgId"`
	Instruction    string   `xml:"OrgnlInstrId"`
	UETR           string   `xml:"OrgnlUETR"`
	Kinds          []string `xml:"OrgnlMsgNmId"`
	ItsKinds       []string `xml:"OrgnlGrpInf>OrgnlMsgNmId"`
	OfGroup        []string `xml:"GrpSts"`
	OfTransaction  []string `xml:"TxSts"`
	Codes          []string `xml:"StsRsnInf>Rsn>Cd"`
	ProprietaryWhy []string `xml:"StsRsnInf>Rsn>Prtry"`
}

const maxReportSize = 16 << 20

func readReport(path string) ([]answer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxReportSize+1))
	if err != nil || len(text) > maxReportSize {
		return nil, cmp.Or(err, fmt.Errorf("it has over %d bytes", maxReportSize))
	}
	return readAnswers(text)
}

// readAnswers returns the final answers in a pacs.002, which may be in an envelope. It fails if any is not clear.
func readAnswers(text []byte) (answers []answer, err error) {
	var document struct {
		Groups       []status `xml:"OrgnlGrpInfAndSts"`
		Transactions []status `xml:"TxInfAndSts"`
	}
	found := 0
	for d := xml.NewDecoder(bytes.NewReader(text)); err == nil; {
		var token xml.Token
		token, err = d.Token()
		if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == "FIToFIPmtStsRpt" {
			found, err = found+1, d.DecodeElement(&document, &start)
		}
	}
	if err != io.EOF {
		return nil, err
	} else if found != 1 {
		return nil, errors.New("it is not one pacs.002")
	}
	isPaid := map[string]bool{}
	for _, s := range joinGroups(document.Groups, document.Transactions) {
		a, isFinal, err := s.answer()
		if earlier, isRepeat := isPaid[a.id]; err != nil {
			return nil, err
		} else if isFinal && isRepeat && earlier != a.isPaid {
			return nil, fmt.Errorf("it says both that %s is paid and that it is rejected", a.id)
		} else if isFinal {
			answers, isPaid[a.id] = append(answers, a), a.isPaid
		}
	}
	return answers, nil
}

// joinGroups adds to each transaction's status what its message's says. A message with no such status stands for itself.
func joinGroups(groups, transactions []status) (statuses []status) {
	byName, isJoined := map[string]status{}, map[string]bool{}
	for _, g := range groups {
		byName[plainName(g.Message)] = g.with(byName[plainName(g.Message)])
	}
	for _, s := range transactions {
		names := []string{s.ItsMessage, s.UETR, s.Instruction}
		if len(groups) == 1 {
			s.Message, names = groups[0].Message, []string{groups[0].Message}
		}
		for _, name := range names {
			if g, exists := byName[plainName(name)]; exists {
				s, isJoined[plainName(name)] = s.with(g), true
			}
		}
		statuses = append(statuses, s)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if !isJoined[name] {
			statuses = append(statuses, byName[name])
		}
	}
	return statuses
}

func (s status) with(group status) status {
	s.Kinds, s.OfGroup = distinct(s.Kinds, group.Kinds), distinct(s.OfGroup, group.OfGroup)
	s.Codes, s.ProprietaryWhy = distinct(s.Codes, group.Codes), distinct(s.ProprietaryWhy, group.ProprietaryWhy)
	return s
}

// distinct returns the words in some texts, each once.
func distinct(texts ...[]string) []string {
	return slices.Compact(slices.Sorted(strings.FieldsSeq(strings.Join(slices.Concat(texts...), " "))))
}

func plainName(name string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimSpace(name), "-", ""))
}

var (
	isID = regexp.MustCompile(`^[0-9a-f]{32}$`)
	// duplicates are the reasons for rejecting a second copy, which say nothing of the first.
	duplicates = []string{"AM05", "DUPL", "DU01", "DU02", "DU03", "DU04", "DU05", "RF01", "E004", "E015"}
)

// fates has the final codes. Any other leaves a payment open.
var fates = map[string]string{"ACSC": "paid", "ACCC": "paid", "RJCT": "rejected"}

func (s status) answer() (a answer, isFinal bool, _ error) {
	for _, name := range []string{s.UETR, s.Instruction, s.ItsMessage, s.Message} {
		if name = plainName(name); isID.MatchString(name) && a.id != "" && a.id != name {
			return a, false, fmt.Errorf("one status names both %s and %s", a.id, name)
		} else if isID.MatchString(name) {
			a.id = name
		}
	}
	// A group that is not final, as when some of it is paid, leaves the word to its transactions.
	codes := distinct(s.OfTransaction, slices.DeleteFunc(distinct(s.OfGroup), func(code string) bool { return fates[code] == "" }))
	fate, reasons := fates[cmp.Or(codes...)], distinct(s.Codes, s.ProprietaryWhy)
	switch kinds := distinct(s.Kinds, s.ItsKinds); {
	case a.id == "":
		return a, false, errors.New("a status has no OrgnlUETR, OrgnlInstrId or OrgnlMsgId of this agent's")
	case slices.ContainsFunc(kinds, func(kind string) bool { return !strings.HasPrefix(strings.ToLower(kind), "pacs.009") }):
		return a, false, fmt.Errorf("it answers %.40q, and not the pacs.009 %s", kinds, a.id) // A return or an enquiry has the same UETR.
	case slices.ContainsFunc(codes, func(code string) bool { return fates[code] != fate }):
		return a, false, fmt.Errorf("it gives %s the statuses %.4q", a.id, codes)
	case fate == "rejected" && slices.ContainsFunc(reasons, func(reason string) bool { return slices.Contains(duplicates, reason) }):
		return a, false, fmt.Errorf("%s is rejected as a duplicate, which doesn't say whether it has been paid", a.id)
	}
	a.isPaid, a.reasons = fate == "paid", strings.Join(reasons, " ")
	return a, fate != "", nil
}
