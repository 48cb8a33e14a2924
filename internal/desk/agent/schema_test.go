package agent_test

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/desk/agent"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
)

func TestAPaymentKeepsToItsSchema(t *testing.T) {
	message := agent.CreditTransfer()
	if lacking := messagetest.Lacks(message, `<EndToEndId>A&amp;B &lt;1&gt;<`, `Ccy="EUR">123\.45<`, `<Dbtr><FinInstnId><BICFI>ALDRGB2LXXX<`, `<Cdtr><FinInstnId><BICFI>BRCHUS33XXX<`); lacking != "" {
		t.Errorf("no %s in %s", lacking, message)
	}
	messagetest.Validate(t, message)
}
