package gateway

import "testing"

func TestATxIdInItsOtherUnicodeFormIsNotDeliveredAgain(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.delivery("Caf\u00e9-1"))
	o.sendAndSettle("b", o.delivery("Cafe\u0301-1"))
	o.expect("sese.024.a Mtchd\nsese.025.a 1\nsese.024.b REFE")
	o.validate()
}
