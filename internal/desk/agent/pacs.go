package agent

import (
	"encoding/xml"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// creditTransfer returns a pacs.009. The payment's ID is its UETR, and with its Repeat, its MsgId and InstrId.
func creditTransfer(p Payment, now time.Time) []byte {
	id := p.ID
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
`, id+p.Repeat, now.UTC().Format(time.RFC3339), escaped(p.CommonRef), strings.Join([]string{id[:8], id[8:12], id[12:16], id[16:20], id[20:]}, "-"),
		p.Currency, instruction.FormatAmount(p.Currency, p.Amount), p.Date, p.Route.Debtor.as("Dbtr"), p.Route.Creditor.as("Cdtr"))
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

// terms are what a pacs.009 orders, or what a pacs.002 repeats of that. An answer may leave any of them out.
type terms struct {
	Order           string   `xml:"PmtId>InstrId"`
	CommonRef       string   `xml:"PmtId>EndToEndId"`
	Equivalent      []amount `xml:"Amt>EqvtAmt>Amt"`
	Amounts         []amount `xml:"IntrBkSttlmAmt"`
	Instructed      []amount `xml:"Amt>InstdAmt"`
	Debtor          party    `xml:"Dbtr"`
	Creditor        party    `xml:"Cdtr"`
	DebtorAccount   account  `xml:"DbtrAcct"`
	CreditorAccount account  `xml:"CdtrAcct"`
}

type amount struct {
	Currency string `xml:"Ccy,attr"`
	Figure   string `xml:",chardata"`
}

// A party has a BIC in one of several places, by its kind and the message's version. Other elements are merely passed through.
type party struct {
	XMLName xml.Name
	Text    string  `xml:",chardata"`
	Parts   []party `xml:",any"`
}

type account struct {
	IBAN  string `xml:"Id>IBAN"`
	Other string `xml:"Id>Othr>Id"`
}

func readTerms(message []byte) (*terms, error) {
	var document struct {
		Terms terms `xml:"FICdtTrf>CdtTrfTxInf"`
	}
	if err := xml.Unmarshal(message, &document); err != nil || len(document.Terms.Amounts) != 1 {
		return nil, fmt.Errorf("the copy of the pacs.009 in sent is damaged: %v", err)
	}
	return &document.Terms, nil
}

var isDecimal = regexp.MustCompile(`^\+?(\d{1,30}(\.\d{0,30})?|\.\d{1,30})$`)

func (a amount) value() *big.Rat {
	if figure := strings.TrimSpace(a.Figure); isDecimal.MatchString(figure) {
		value, _ := new(big.Rat).SetString(figure)
		return value
	}
	return nil
}

// check fails if an answer is about another amount, or other parties, than were ordered.
func (sent *terms) check(said terms) error {
	due := sent.Amounts[0]
	for _, a := range slices.Concat(said.Amounts, said.Instructed, said.Equivalent) {
		if currency := strings.TrimSpace(a.Currency); currency != "" && currency != due.Currency || a.value() == nil || due.value() == nil || a.value().Cmp(due.value()) != 0 {
			return fmt.Errorf("it is for %.3s %.40s, and the order was for %s %s", a.Currency, a.Figure, due.Currency, due.Figure)
		}
	}
	if ref := strings.TrimSpace(said.CommonRef); ref != "" && ref != "NOTPROVIDED" && sent.CommonRef != "" && ref != strings.TrimSpace(sent.CommonRef) {
		return fmt.Errorf("it is for the deal %.40q, and the order was for %q", ref, sent.CommonRef)
	}
	for _, names := range [][2]string{{sent.Debtor.name(), said.Debtor.name()}, {sent.Creditor.name(), said.Creditor.name()},
		{sent.DebtorAccount.name(), said.DebtorAccount.name()}, {sent.CreditorAccount.name(), said.CreditorAccount.name()}} {
		if names[0] != "" && names[1] != "" && !strings.EqualFold(names[0], names[1]) {
			return fmt.Errorf("it names %.40q, where the order had %q", names[1], names[0])
		}
	}
	return nil
}

func (p party) name() (bic string) {
	if slices.Contains([]string{"BICFI", "AnyBIC", "BIC", "BICOrBEI"}, p.XMLName.Local) {
		return instruction.FullBIC(strings.TrimSpace(p.Text))
	}
	for _, part := range p.Parts {
		bic += part.name()
	}
	return bic
}

func (a account) name() string { return strings.Join(strings.Fields(a.IBAN+a.Other), "") }
