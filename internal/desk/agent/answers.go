package agent

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	// stages has the codes of a status that the agent knows.
	stages = map[string]stage{"ACSC": paid, "ACCC": paid, "RJCT": refused,
		"ACCP": ordered, "ACFC": ordered, "ACSP": ordered, "ACTC": ordered, "PATC": ordered, "PDNG": ordered, "RCVD": ordered}
	// finalReasons say that the payment system has had the order, and will never carry it out: for an account, a ban, the amount
	// or a party. Any other may be about a second copy or an enquiry, and say nothing of the payment. So may the date and the
	// cut-off, which a late copy fails although the first has passed.
	finalReasons = strings.Fields(`AC01 AC02 AC03 AC04 AC05 AC06 AC07 AG01 AG03 AM01 AM02 AM03 AM04 AM06 AM11 AM12 AM13 AM14
		CNOR DNOR RC01 RC03 RC04 RR04`)
)

// NoReason, among the owner's final reasons, lets a rejection that gives none count.
const NoReason = "none"

// An answer is what one status says of a payment.
type answer struct {
	// id is the payment's, if it names exactly one of the agent's. named has all that it may be about.
	id    string
	named []string
	// order is the id of the message against which it was judged.
	order string
	// Finding is empty if there is a fault. mayBePaid is then all that can be said.
	Finding
	fault     error
	mayBePaid bool
}

// encodeFinding keeps of a report only the fate of one payment.
func encodeFinding(id string, found Finding) []byte {
	code := map[stage]string{paid: "ACSC", refused: "RJCT"}[found.Stage]
	return fmt.Appendf(nil, "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlInstrId>%s</OrgnlInstrId><TxSts>%s</TxSts><StsRsnInf><Rsn><Prtry>%s</Prtry></Rsn></StsRsnInf></TxInfAndSts></FIToFIPmtStsRpt>\n",
		id, code, escaped(found.Why))
}

func decodeFinding(id string, text []byte) (Finding, error) {
	statuses, err := readStatuses(text)
	if err != nil || statuses[0].Instruction != id || !stages[cmp.Or(statuses[0].OfTransaction...)].isFinal() {
		return Finding{}, cmp.Or(err, errors.New("it has no final answer to that payment"))
	}
	return Finding{Stage: stages[statuses[0].OfTransaction[0]], Why: cmp.Or(statuses[0].ProprietaryWhy...)}, nil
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
	Remarks        []string `xml:"StsRsnInf>AddtlInf"`
	Sums           []string `xml:"OrgnlCtrlSum"`
	Terms          []terms  `xml:"OrgnlTxRef"`
	CommonRefs     []string `xml:"OrgnlEndToEndId"`
	// groups are the statuses of messages that have been joined to it.
	groups []status
}

// readAnswers judges each status in a pacs.002. termsOf returns nil for an ID that is not the agent's.
func readAnswers(text []byte, termsOf func(id string) (*terms, error), ownReasons []string) (answers []answer, _ error) {
	statuses, err := readStatuses(text)
	for _, s := range statuses {
		a, codes := answer{}, s.codes()
		sent, fault := s.identify(&a, termsOf)
		if a.fault = fault; fault == nil {
			a.Finding, a.fault = s.judge(a.id, sent, ownReasons)
		}
		a.mayBePaid = len(codes) == 0 || slices.ContainsFunc(codes, func(code string) bool { return stages[code] == "" || stages[code] == paid })
		answers = append(answers, a)
	}
	return answers, err
}

// readStatuses returns those of a pacs.002, which may be in an envelope. There is at least one.
func readStatuses(text []byte) (_ []status, err error) {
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
	if len(document.Groups)+len(document.Transactions) == 0 {
		return nil, errors.New("it has no status")
	}
	return joinGroups(document.Groups, document.Transactions), nil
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
	s.Remarks, s.groups = slices.Concat(s.Remarks, group.Remarks), append(slices.Clip(s.groups), group)
	return s
}

// distinct returns the words in some texts, each once.
func distinct(texts ...[]string) []string {
	return slices.Compact(slices.Sorted(strings.FieldsSeq(strings.Join(slices.Concat(texts...), " "))))
}

func plainName(name string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimSpace(name), "-", ""))
}

var isID, isOrder = regexp.MustCompile(`^[0-9a-f]{32}$`), regexp.MustCompile(`^([0-9a-f]{32})(?:[a-z2-7]{3})?$`)

// paymentIn returns the ID of the payment to which a name would belong, if it had come from the agent.
func paymentIn(name string) string {
	if parts := isOrder.FindStringSubmatch(plainName(name)); parts != nil {
		return parts[1]
	}
	return ""
}

// names reports whether it gives an order's own id. A transaction that names its message doesn't belong to another.
func (s status) names(order string) bool {
	return slices.Contains([]string{plainName(s.Instruction), cmp.Or(plainName(s.ItsMessage), plainName(s.Message))}, order)
}

// namesAnother reports whether it, or a group that is joined to it, gives the id of another order of the same payment.
func (s status) namesAnother(order string) bool {
	return slices.ContainsFunc([]string{s.Instruction, s.ItsMessage, s.Message}, func(name string) bool {
		return paymentIn(name) == paymentIn(order) && plainName(name) != order
	}) || slices.ContainsFunc(s.groups, func(group status) bool { return group.namesAnother(order) })
}

// repeated returns all that it says of a payment's terms. The sum of a link's own message may be that of several payments.
func (s status) repeated(id string, isAlone bool) []terms {
	said := slices.Clone(s.Terms)
	for _, ref := range s.CommonRefs {
		said = append(said, terms{CommonRef: ref})
	}
	for _, sum := range s.Sums {
		if isAlone || paymentIn(s.Message) == id {
			said = append(said, terms{Amounts: []amount{{Figure: sum}}})
		}
	}
	for _, group := range s.groups {
		said = append(said, group.repeated(id, isAlone)...)
	}
	return said
}

// identify finds the payment that a status is about. A link may have put ids of its own in any element but the UETR.
func (s status) identify(a *answer, termsOf func(id string) (*terms, error)) (sent *terms, _ error) {
	var own []string
	for _, name := range []string{s.UETR, s.Instruction, s.ItsMessage, s.Message} {
		if name = paymentIn(name); name != "" && !slices.Contains(a.named, name) {
			a.named = append(a.named, name)
		}
	}
	for _, name := range a.named {
		if found, err := termsOf(name); err != nil {
			return nil, err
		} else if found != nil {
			own, sent = append(own, name), found
		}
	}
	switch uetr := plainName(s.UETR); {
	case len(own) == 0:
		return nil, errors.New("a status has no OrgnlUETR, OrgnlInstrId or OrgnlMsgId that this agent is known to have sent")
	case len(own) > 1:
		return nil, fmt.Errorf("one status names both %s and %s", own[0], own[1])
	case isID.MatchString(uetr) && uetr != own[0]:
		return nil, fmt.Errorf("one status names both %s and %s", uetr, own[0])
	}
	a.id, a.order = own[0], sent.Order
	return sent, nil
}

// codes leaves the word to a transaction if its group is not final, as when some of that is paid.
func (s status) codes() []string {
	if own := distinct(s.OfTransaction); len(own) > 0 {
		return distinct(own, slices.DeleteFunc(distinct(s.OfGroup), func(code string) bool { return code == "PART" || stages[code] == ordered }))
	}
	return distinct(s.OfGroup)
}

func (s status) judge(id string, sent *terms, ownReasons []string) (Finding, error) {
	codes, reasons := s.codes(), distinct(s.Codes, s.ProprietaryWhy)
	found := Finding{Stage: stages[cmp.Or(codes...)]}
	switch kinds := distinct(s.Kinds, s.ItsKinds); {
	case slices.ContainsFunc(kinds, func(kind string) bool { return !strings.HasPrefix(strings.ToLower(kind), "pacs.009") }):
		return Finding{}, fmt.Errorf("it answers %.40q, and not the pacs.009", kinds) // A return or an enquiry has the same UETR.
	case found.Stage == "" || slices.ContainsFunc(codes, func(code string) bool { return stages[code] != found.Stage }):
		return Finding{}, fmt.Errorf("it gives the statuses %.8q, which the agent doesn't know or which disagree", codes)
	}
	for _, said := range s.repeated(id, len(s.OfTransaction) == 0) {
		if err := sent.check(said); err != nil {
			return Finding{}, err
		}
	}
	if found.Stage != refused {
		return found, nil
	} else if len(sent.Order) > len(id) && !s.names(sent.Order) {
		return Finding{}, fmt.Errorf("it may reject an earlier order, since it doesn't give the id of the last, %s", sent.Order)
	} else if sent.Order != "" && s.namesAnother(sent.Order) {
		return Finding{}, fmt.Errorf("it names another order of that payment than the last, %s", sent.Order)
	}
	if len(reasons) == 0 {
		reasons = []string{NoReason}
	}
	found.Why = strings.Join(reasons, " ")
	if slices.ContainsFunc(reasons, func(reason string) bool {
		return !slices.Contains(finalReasons, reason) && !slices.Contains(ownReasons, reason)
	}) {
		return Finding{}, fmt.Errorf("its reason for rejecting, %.80q, is not known to mean that nothing is paid: if it does, add it to --final-reasons", found.Why)
	} else if strings.Contains(strings.ToLower(strings.Join(s.Remarks, " ")), "dupl") {
		return Finding{}, errors.New("it speaks of a duplicate, which doesn't say whether the first copy is paid")
	}
	return found, nil
}
