package iso20022

import (
	"regexp"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxReason is the length of the schemas' RestrictedFINXMax210Text.
const maxReason = 210

var outsideCharacterSet = regexp.MustCompile(`[^0-9a-zA-Z/\-?:().,'+ \n]`)

// A Reply is a message for the account owner.
type Reply struct {
	// Name is sese.024 or sese.025.
	Name string
	XML  []byte
}

// Answer returns the confirmation or the status advice for a receipt of this
// message's instruction. The ledger never tries a refused instruction again, so
// that is advised as cancelled or rejected, and never as pending or failing.
func (m *Message) Answer(r *receipt.Receipt) Reply {
	switch r.Outcome {
	case instruction.Settled:
		return m.confirm(time.UnixMilli(int64(r.Time)))
	case instruction.Unmatched:
		return m.advise(field{"PrcgSts/AckdAccptd/NoSpcfdRsn", "NORE"}, field{"MtchgSts/Umtchd/Rsn/Cd/Cd", "CMIS"})
	case instruction.Cancelled:
		return m.end("Canc", "CANI", r.Outcome.String())
	case instruction.Expired, instruction.Lapsed, instruction.ShortOfSecurities, instruction.ShortOfCash, instruction.Overflow:
		return m.end("Canc", "CANS", r.Outcome.String())
	case instruction.RefUsed:
		return m.end("Rjctd", "REFE", r.Outcome.String())
	}
	return m.end("Rjctd", "OTHR", r.Outcome.String())
}

// Reject returns the status advice for a message that never reached the ledger.
func (m *Message) Reject(why error) Reply { return m.end("Rjctd", "OTHR", why.Error()) }

func (m *Message) end(status, code, reason string) Reply {
	reason = outsideCharacterSet.ReplaceAllString(reason, "'")
	return m.advise(
		field{"PrcgSts/" + status + "/Rsn/Cd/Cd", code},
		field{"PrcgSts/" + status + "/Rsn/AddtlRsnInf", reason[:min(len(reason), maxReason)]})
}

func (m *Message) advise(statuses ...field) Reply {
	fields := append([]field{{"TxId/AcctOwnrTxId", m.Instruction.Ref}}, statuses...)
	return Reply{"sese.024", build("sese.024.002.12", "SctiesSttlmTxStsAdvc", fields)}
}

func (m *Message) confirm(settled time.Time) Reply {
	in := &m.Instruction
	movement, payment, own := "DELI", "APMT", in.From
	switch in.Kind {
	case instruction.Receive:
		movement, own = "RECE", in.To
	case instruction.FOP:
		payment = "FREE"
	}
	var fields []field
	add := func(path, text string) {
		if text != "" {
			fields = append(fields, field{path, text})
		}
	}
	addParty := func(path string, account instruction.Account) {
		add(path+"/Id/PrtryId/Id", strconv.FormatUint(account.Member, 10))
		add(path+"/Id/PrtryId/Issr", memberScheme)
		add(path+"/SfkpgAcct/Id", account.ID)
	}
	add("TxIdDtls/AcctOwnrTxId", in.Ref)
	add("TxIdDtls/SctiesMvmntTp", movement)
	add("TxIdDtls/Pmt", payment)
	add("TradDtls/TradDt/Dt/Dt", m.tradeDate)
	add("TradDtls/SttlmDt/Dt/Dt", m.settlementDate)
	add("TradDtls/FctvSttlmDt/Dt/DtTm", settled.UTC().Format(time.RFC3339))
	add("FinInstrmId/ISIN", in.ISIN)
	add("QtyAndAcctDtls/SttldQty/Qty/"+m.quantity.path, m.quantity.text)
	add("QtyAndAcctDtls/SfkpgAcct/Id", own.ID)
	add("SttlmParams/SctiesTxTp/Cd", m.transactionType)
	addParty("DlvrgSttlmPties/Pty1", in.From)
	addParty("RcvgSttlmPties/Pty1", in.To)
	if in.Kind != instruction.FOP {
		add("SttldAmt/Amt/@Ccy", in.Currency)
		add("SttldAmt/Amt", m.amount)
		add("SttldAmt/CdtDbtInd", m.cashDirection())
	}
	return Reply{"sese.025", build("sese.025.002.11", "SctiesSttlmTxConf", fields)}
}
