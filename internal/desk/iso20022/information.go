package iso20022

import "strings"

// These are the pieces of an instruction that are only information, and that a reply has a place for.

var (
	reference   = text(35, 16, restrictedReference)
	bic         = pattern(`[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?`)
	legalEntity = may("LEI", pattern(`[A-Z0-9]{18}[0-9]{2}`))
	issuer      = text(35, 4, restrictedIssuer)
	proprietary = may("Prtry", sequence(need("Id", pattern(`[a-zA-Z0-9]{4}`)), need("Issr", issuer), may("SchmeNm", issuer)))
)

func coded(list string) shape { return choice(may("Cd", codes(list)), proprietary) }

// Of the instruction as a whole.
var (
	commonReference = may("CmonId", reference)
	corporateAction = may("CorpActnEvtId", reference)
)

// Of TradDtls.
var (
	tradeID      = may("TradId", text(35, 52, restrictedLine))
	uniqueID     = may("UnqTxIdr", onlyInFull(pattern(`[A-Z0-9]{18}[0-9]{2}[A-Z0-9]{0,32}`)))
	collateralID = may("CollTxId", reference)
	placeOfTrade = may("PlcOfTrad", sequence(
		may("MktTpAndId", sequence(
			may("Id", choice(may("MktIdrCd", pattern(`[A-Z0-9]{4}`)), may("Desc", text(35, 30, restrictedReference)))),
			need("Tp", coded("PRIM SECM OTCO VARI EXCH")))),
		legalEntity))
	placeOfClearing = may("PlcOfClr", sequence(may("Id", bic), legalEntity))
	dealPrice       = may("DealPric", sequence(
		need("Tp", choice(may("Yldd", codes("true false 1 0")), may("ValTp", codes("DISC PARV PREM NEGA")))),
		need("Val", choice(may("Rate", decimal(11, 11, 10)), may("Amt", money(13))))))
	daysAccrued    = may("NbOfDaysAcrd", pattern(`-?[0-9]{1,3}`))
	tradeCondition = may("TradTxCond", coded("CBNS XBNS CCPN XCPN CDIV XDIV CRTS XRTS CWAR XWAR SPCU SPEX GTDL BCRO BCRP BCFD BCBL BCBN MAPR NEGO NMPR BCPD"))
	narrative      = may("SttlmInstrPrcgAddtlDtls", text(350, 350, restrictedLines))
)

// Of SctiesFincgDtls.
var (
	financingID  = may("SctiesFincgTradId", text(35, 35, restrictedLine))
	closingLegID = may("ClsgLegId", reference)
)

// Of FinInstrmId and QtyAndAcctDtls.
var (
	otherID     = may("OthrId", sequence(need("Id", text(35, 31, restrictedLine)), need("Tp", choice(may("Cd", pattern(`[A-Z]{1,4}`))))))
	description = may("Desc", text(140, 140, restrictedLines))
	cashAccount = may("CshAcct", choice(may("IBAN", pattern(`[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}`)), may("Prtry", text(34, 34, restrictedLine))))
)

// Of SttlmParams.
var (
	priority        = may("Prty", choice(may("Nmrc", pattern(`[0-9]{4}`)), proprietary))
	transactionType = may("SctiesTxTp", coded(`BSBK BYIY CNCB COLI COLO CONV FCTA INSP ISSU MKDW MKUP NETT NSYN OWNE OWNI PAIR PLAC PORT REAL REDI
		REDM RELE REPU RODE RVPO SBBK SBRE SECB SECL SLRE SUBS SYND TBAC TRAD TRPO TRVO TURN CLAI CORP AUTO SWIF SWIT ETFT REBL`))
	condition = may("SttlmTxCond", coded(`ADEA ASGN BUTC CLEN DLWM DIRT DRAW EXER EXPI FRCL KNOC NOMC NACT PENS RHYP RESI SHOR TRAN UNEX BPSS`))
	partial   = may("PrtlSttlmInd", codes("PART NPAR PARC PARQ"))
)

// Of the parties.
var (
	partyID = choice(
		may("AnyBIC", bic),
		may("PrtryId", sequence(need("Id", text(35, 34, restrictedReference)), need("Issr", issuer), may("SchmeNm", issuer))),
		may("NmAndAdr", sequence(need("Nm", text(350, 140, restrictedLines)))))
	accountID    = text(35, 35, restrictedLine)
	processingID = may("PrcgId", reference)
	clientParty  = sequence(need("Id", partyID), legalEntity, may("SfkpgAcct", sequence(need("Id", accountID))), processingID)
	clients      = []part{may("Pty2", clientParty), may("Pty3", clientParty), may("Pty4", clientParty), may("Pty5", clientParty)}

	businessParty   = sequence(need("Id", partyID), legalEntity, may("SfkpgAcct", accountID), processingID)
	businessParties = may("OthrBizPties", sequence(may("Invstr", businessParty), may("TrptyAgt", businessParty), may("Brkr", businessParty)))
)

// Of OthrAmts.
var (
	directedAmount = sequence(need("Amt", money(5)), may("CdtDbtInd", codes("CRDT DBIT")))
	otherAmounts   = may("OthrAmts", sequence(each(directedAmount, `AcrdIntrstAmt ChrgsFees CtryNtlFdrlTax TradAmt ExctgBrkrAmt IsseDscntAllwnc
		PmtLevyTax LclTax LclTaxCtrySpcfc LclBrkrComssn Mrgn Othr RgltryAmt ShppgAmt SpclCncssn StmpDty StockXchgTax TrfTax TxTax ValAddedTax
		WhldgTax NetGnLoss CsmptnTax AcrdCptlstnAmt RsrchFee`)...))
)

func each(s shape, names string) (parts []part) {
	for name := range strings.FieldsSeq(names) {
		parts = append(parts, may(name, s))
	}
	return parts
}
