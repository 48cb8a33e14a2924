package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

func TestALockedTradeIsReportedAndConfirmedOnlyOnceItIsDelivered(t *testing.T) {
	o := inMemory(t)
	const agent = 3
	ask := func(kind instruction.Kind, target string, secret *instruction.Secret) {
		o.offer(instruction.Instruction{Kind: kind, Ref: kind.String() + target, By: agent, Target: target, TargetSender: new(uint64(1)), Secret: secret})
		o.settle()
	}
	for _, ref := range []string{"PAID", "UNPAID"} {
		side := ledgertest.Locked(o.purchase(ref, 100), agent)
		side.Kind, side.Currency, side.Amount = instruction.DeliverFree, "", 0
		o.offer(side)
		side.Kind = instruction.ReceiveFree
		o.offer(side)
		o.settle()
		ask(instruction.StartPayment, ref, nil)
	}
	o.sendAndSettle("a", o.request(cancel, "PAID"))
	ask(instruction.Unlock, "UNPAID", &ledgertest.Secrets[1])
	o.now = midnight
	o.restart()
	o.settle()
	ask(instruction.Unlock, "PAID", &ledgertest.Secrets[0])
	const locking = "sese.028\nsese.024 Mtchd CDLR\nsese.024 Mtchd CDLR\n"
	o.expect(locking + locking + `sese.027.a OTHR
		sese.024 CANS
		semt.017 1000 900 100 100 100
		semt.017 0 100 100 100 100
		semt.002 900
		semt.002 100
		sese.025 100`)
	o.validate()
}
