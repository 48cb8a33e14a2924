package iso20022

import "slices"

// checkConditions refuses the conditions that can be honoured only with certain terms. The vocabulary refuses those
// that never can.
func (r *reader) checkConditions() {
	if r.hasCondition("UNEX") && r.free {
		r.fail("SETS", "UNEX says to deliver only once the money has come, but the instruction is free of payment.")
	}
	if r.hasCondition("FRCL") && !r.free {
		r.fail("SETS", "FRCL says that the cash is paid elsewhere, but the instruction is against payment.")
	}
	for _, name := range []string{"DlvrgSctiesSubBalTp", "RcvgSctiesSubBalTp", "CshSubBalTp"} {
		if balance := r.body.at("SttlmParams").at(name); balance != nil && !(name == "DlvrgSctiesSubBalTp" && r.takesPledged()) &&
			!slices.Contains([]string{"AWAS", "AVAI", "DLVR"}, balance.textAt("Id")) {
			r.fail("SETS", "%s names the sub-balance %.4s, but a trade moves only the available balance.", name, balance.textAt("Id"))
		}
	}
	place := r.body.at("QtyAndAcctDtls/SfkpgPlc/SfkpgPlcFrmt/TpAndId")
	if kind := place.textAt("SfkpgPlcTp"); (kind == "NCSD" || kind == "ICSD") && !r.isDepository(place.textAt("Id")) {
		r.fail("INPS", "The place of safekeeping is the depository %.11s, and no position here is held through another.", place.textAt("Id"))
	}
}

func (r *reader) hasCondition(code string) bool {
	return slices.ContainsFunc(r.body.at("SttlmParams").all("SttlmTxCond"), func(condition *element) bool { return condition.textAt("Cd") == code })
}

// readHold reports whether a HldInd asks for a hold. A fault has the given code.
func (r *reader) readHold(hold *element, code string) bool {
	given := hold.textAt("Ind")
	if hold != nil {
		given += hold.text // The first versions have the indicator itself here.
	}
	held, valid := indicator(given)
	if !valid {
		r.fail(code, "HldInd/Ind must be true or false.")
	} else if !held && slices.ContainsFunc(hold.all("Rsn"), func(reason *element) bool { return reason.has("Cd/Prtry") }) {
		r.fail(code, "HldInd lifts a proprietary kind of hold, but the only hold here is the party's own (PTYH).")
	}
	return held
}
