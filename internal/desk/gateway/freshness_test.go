package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
)

// The node is cut off before the gift, and the query comes after that has been confirmed.
func TestAQueryIsAnsweredOnlyAsOfAFreshBlock(t *testing.T) {
	o := inMemory(t)
	o.settle()
	o.isCutOff = true
	o.send("query", messagetest.Example(t, "query.semt.021.xml"))
	o.run(3)
	o.expect("")
	o.offer(o.gift("missed", 10))
	o.step()
	o.isCutOff = false
	o.settle()
	o.expect(`
		sese.025 10
		semt.002.query 1010`)
}
