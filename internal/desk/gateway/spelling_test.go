package gateway

import "testing"

func TestATxIdInItsOtherUnicodeFormIsNotDeliveredAgain(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.delivery("Caf\u00e9-1"))
	o.sendAndSettle("b", o.delivery("Cafe\u0301-1"))
	o.expect("sese.024.a Mtchd\nsese.025.a 1\nsese.024.b REFE")
	o.validate()
}

func TestAReleaseWhoseMessageIdIsRespeltDoesNotLiftALaterHold(t *testing.T) {
	o := inMemory(t)
	release := func(id string) []byte {
		return o.release("S", "(?s)<Document.*</Document>", "<Envelope><AppHdr><BizMsgIdr>"+id+"</BizMsgIdr></AppHdr>$0</Envelope>")
	}
	o.sendAndSettle("a", o.sale("S", onHold...))
	o.sendAndSettle("b", release("Caf\u00e9-1"))
	o.expectLast("sese.031.b Cmpltd")
	o.sendAndSettle("c", o.request(hold, "S"))
	o.sendAndSettle("d", release("Cafe\u0301-1"))
	o.expectLast("sese.031.d REFE")
	o.validate()
}

func TestACommonIdMustBeInTheComposedForm(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S", "</Pmt>", "$0<CmonId>Cafe\u0301</CmonId>"))
	o.expect("sese.024.a IIND")
	o.validate()
}
