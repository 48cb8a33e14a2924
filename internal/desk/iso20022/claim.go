package iso20022

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// readOptOut takes both opting out and trading ex coupon to mean that the buyer has no market claim.
func (r *reader) readOptOut() {
	isEx := slices.ContainsFunc(r.body.at("TradDtls").all("TradTxCond"), func(c *element) bool { return c.textAt("Cd") == "XCPN" })
	r.in.Schedule.NoClaims = (isEx || r.hasCondition("NOMC")) && (r.in.Kind.OneSided() || r.in.Kind == instruction.DVP)
}

// asPayment returns a market claim as the messages show it: a trade of no securities, whose receiver pays.
func asPayment(claim *receipt.Receipt) *receipt.Receipt {
	shown := *claim
	in := &shown.Instruction
	in.From, in.To, in.Quantity, in.Schedule.Due = in.To, in.From, 0, in.Record
	shown.Progress = statement.WithSidesSwapped(shown.Progress)
	return &shown
}

// IsProceedsOfLock reports whether a claim moves the cash for which locked bonds have been repaid.
func IsProceedsOfLock(in *instruction.Instruction) bool {
	source, isSetAside := in.From.Source()
	return in.Kind == instruction.Claim && isSetAside && source.Locked() == in.From
}

// announceClaim gives notice of a claim that the ledger has raised. t is asPayment's, and r the claim's own receipt.
func (t *trade) announceClaim(r *receipt.Receipt, closesRepo bool) Reply {
	claim := &r.Instruction
	sender, target := claim.TargetName()
	reason := fmt.Sprintf("It is the coupon on %s that were undelivered on the record date %v.", t.quantityInWords(claim.ISIN, claim.Quantity), t.dateAt(claim.Record-1))
	code := "CLAI"
	if closesRepo {
		code, reason = "TRAN", "The bond has been repaid, so the repo closes in cash: the principal against the closing amount."
	} else if IsProceedsOfLock(claim) {
		code, reason = "TRAN", fmt.Sprintf("It is the principal of %s that were repaid while they were locked.", t.quantityInWords(claim.ISIN, claim.Quantity))
	}
	return t.reply(Generation,
		group("TxIdDtls", append(list(t.ownRef()), t.direction()...)...),
		group("Lnkgs", leaf("PrcgPos/Cd", "INFO"), leaf("Ref/SctiesSttlmTxId", target), group("RefOwnr", t.partyNumbered(sender).id().parts()...)),
		group("TradDtls", t.settlementDate(int64(r.Time))), t.instrument(),
		group("QtyAndAcctDtls", append(list(t.quantity("SttlmQty/Qty", 0)), t.account()...)...),
		group("SttlmParams", t.holdIndicator("HldInd/Ind", asPayment(r)), t.transactionType()),
		t.chain(deliverers), t.chain(receivers), t.amount("SttlmAmt", claim.Amount),
		group("GnrtdRsn", leaf("Cd/Cd", code), leaf("AddtlRsnInf", reason)))
}
