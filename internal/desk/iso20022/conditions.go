package iso20022

import (
	"slices"
	"strings"
)

// knownParts lists what may be in each group whose parts can bear on a settlement. A part that
// is not listed is refused, since nobody can say that it is only information: it may be a
// misspelt hold. Inside the other groups, such as OthrAmts, anything goes.
var knownParts = []struct{ path, names string }{
	{"", `TxId SttlmTpAndAddtlParams NbCounts Lnkgs TradDtls FinInstrmId FinInstrmAttrbts QtyAndAcctDtls SttlmParams
		StgSttlmInstrDtls DlvrgSttlmPties RcvgSttlmPties CshPties SttlmAmt OthrAmts DgtlPmtSttlm OthrBizPties AddtlPhysOrRegnDtls SplmtryData`},
	{"SttlmTpAndAddtlParams", `SctiesMvmntTp Pmt CmonId CorpActnEvtId RcncltnInd ClntCollInstrId ClntTrptyCollTxId
		TrptyAgtCollTxId TrptyCollInstrId TrptyAgtSvcPrvdrCollTxId TrptyAgtSvcPrvdrCollInstrId NonceId`},
	{"TradDtls", `TradId UnqTxIdr CollTxId PlcOfTrad PlcOfClr TradDt SttlmDt LateDlvryDt DealPric NbOfDaysAcrd OpngClsg Rptg TradTxCond
		InvstrCpcty TradOrgtrRole TpOfPric CcyToBuyOrSell MtchgSts AffirmSts FxAddtlDtls SttlmInstrPrcgAddtlDtls`},
	{"QtyAndAcctDtls", `SttlmQty DnmtnChc AcctOwnr SfkpgAcct BlckChainAdrOrWllt CshAcct SfkpgPlc QtyBrkdwn`},
	{"SttlmParams", `HldInd Prty SctiesTxTp SttlmTxCond PrtlSttlmInd BnfclOwnrsh BlckTrad CCPElgblty DlvryRtrRsn CshClrSys XpsrTp
		FxStgInstr MktClntSd NetgElgblty Regn RpTp LglRstrctns SctiesRTGS SttlgCpcty SttlmSysMtd TaxCpcty StmpDtyTaxBsis Trckg AutomtcBrrwg
		LttrOfGrnt RtrLeg ModCxlAllwd ElgblForColl DlvrgSctiesSubBalTp RcvgSctiesSubBalTp CshSubBalTp`},
	{"SttlmAmt", `AcrdIntrstInd StmpDtyInd BrkrgAmtInd RsrchFeeInd Amt CdtDbtInd OrgnlCcyAndOrdrdAmt FXDtls ValDt`},
}

// refusals are the fields that would change a settlement in a way that the ledger can't honour.
var refusals = []struct {
	applies func(body *element) bool
	Fault
}{
	{isLinked, Fault{"INVL", "The instruction is to settle with, before or after another (Lnkgs), but here each settles on its own. Use a hold to order them."}},
	{isReconciliation, Fault{"OTHR", "RcncltnInd says that the instruction is only for reconciliation, so it has not been entered for settlement."}},
	{hasCondition("PHYS"), Fault{"PHYS", "Physical settlement is asked for, but the bonds here exist only as book entries."}},
	{hasCondition("SPDL"), Fault{"SETS", "Special delivery (SPDL) is asked for, but there is only one way of delivering here."}},
	{hasCondition("SPST"), Fault{"SETS", "Split settlement (SPST) is asked for, but here the cash and the securities move together."}},
	{hasPart("AddtlPhysOrRegnDtls/CertNb"), Fault{"PHYS", "Certificates are named (CertNb), but the bonds here exist only as book entries."}},
	{hasPart("TradDtls/CcyToBuyOrSell"), Fault{"NCRR", "A currency is to be bought or sold (CcyToBuyOrSell), but this depository exchanges none."}},
	{hasPart("DgtlPmtSttlm"), Fault{"CASH", "Payment in tokens is asked for (DgtlPmtSttlm), but the cash here is in currencies. Use SttlmAmt."}},
	{usesSubBalance, Fault{"SETS", "A blocked or earmarked sub-balance is named, but an account here has only its available balance."}},
	{isHeldByOthers, Fault{"SETS", "A hold by the depository or for conditional delivery is asked for, but there is only the party's own (PTYH)."}},
}

func (r *reader) refuseWhatCannotBeHonoured() {
	for _, known := range knownParts {
		parent := r.body
		if known.path != "" {
			parent = r.body.at(known.path)
		}
		names := strings.Fields(known.names)
		if at := slices.IndexFunc(parent.parts(), func(part *element) bool { return !slices.Contains(names, part.name) }); at >= 0 {
			r.fail("OTHR", "%s holds %.35s, which is not known here and might change the settlement.", parent.name, parent.children[at].name)
		}
	}
	for _, refusal := range refusals {
		if refusal.applies(r.body) {
			r.faults = append(r.faults, refusal.Fault)
		}
	}
	place := r.body.at("QtyAndAcctDtls/SfkpgPlc/SfkpgPlcFrmt/TpAndId")
	if kind := place.textAt("SfkpgPlcTp"); (kind == "NCSD" || kind == "ICSD") && !r.isDepository(place.textAt("Id")) {
		r.fail("INPS", "The place of safekeeping is the depository %.11s, and no position here is held through another.", place.textAt("Id"))
	}
}

func hasPart(path string) func(*element) bool {
	return func(body *element) bool { return body.has(path) }
}

func hasCondition(code string) func(*element) bool {
	return func(body *element) bool { return slices.Contains(conditionsOf(body), code) }
}

func conditionsOf(body *element) (codes []string) {
	for _, condition := range body.at("SttlmParams").all("SttlmTxCond") {
		codes = append(codes, condition.textAt("Cd"))
	}
	return codes
}

// isLinked reports whether the instruction is to settle with, before or after another. A link whose processing position
// (PrcgPos) is absent or INFO doesn't count, since it is only a reference.
func isLinked(body *element) bool {
	return slices.ContainsFunc(body.all("Lnkgs"), func(link *element) bool {
		return link.has("PrcgPos") && link.textAt("PrcgPos/Cd") != "INFO"
	})
}

func isReconciliation(body *element) bool {
	only, _ := indicator(body.textAt("SttlmTpAndAddtlParams/RcncltnInd"))
	return only
}

func usesSubBalance(body *element) bool {
	return slices.ContainsFunc([]string{"DlvrgSctiesSubBalTp", "RcvgSctiesSubBalTp", "CshSubBalTp"}, func(name string) bool {
		return !slices.Contains([]string{"", "AWAS", "AVAI", "DLVR"}, body.textAt("SttlmParams/"+name+"/Id"))
	})
}

func isHeldByOthers(body *element) bool {
	held, _ := indicator(body.textAt("SttlmParams/HldInd/Ind"))
	return held && !isPartysOwn(body.at("SttlmParams/HldInd"))
}

func isPartysOwn(hold *element) bool {
	return !slices.ContainsFunc(hold.all("Rsn"), func(reason *element) bool {
		return reason.has("Cd/Cd") && reason.textAt("Cd/Cd") != "PTYH"
	})
}
