package scenario

import (
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// firstChainAccount is above the numbers of the market's accounts, and of a night's.
const firstChainAccount = 1 << 32

// chains returns the recipe's chains, of two rows and of six in turn. Each passes one lot through new accounts, so a row
// that went before the last had settled would be short. All rows of a chain have one time, so sorting keeps them together.
func (m *market) chains() (rows []workload.Transfer) {
	accounts := night{market: m, nextAccount: firstChainAccount}
	for chain := range m.Chains * int(m.Duration.Seconds()) {
		at, terms := workload.Millis(chain*1000/m.Chains), m.plainTerms()
		for step := range [...]int{2, 6}[chain%2] {
			terms.To = accounts.openBuyer(terms)
			rows = append(rows, workload.Transfer{At: at, Ref: "H" + strconv.Itoa(len(rows)), Terms: terms, Expected: instruction.Settled, Behind: min(step, 1)})
			terms.From = terms.To
		}
	}
	return rows
}
