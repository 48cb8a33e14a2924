package ledgertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// MarketMembers are numbered from 0.
	MarketMembers = 180
	marketBonds   = 50_000
)

// A Market is a world of a realistic size, for benchmarks. Each account has cash and two
// bonds. Half the time a trader is any account at all, and half the time one of a busy few.
type Market struct {
	*rand.Rand
	accounts int
	bonds    []string
	refs     int
}

// NewMarket returns a market that depends only on its size.
func NewMarket(accounts int) *Market {
	m := &Market{Rand: rand.New(rand.NewPCG(1, 2)), accounts: accounts}
	for i := range marketBonds {
		body := fmt.Sprintf("XS%09d", i*7919)
		digit, _ := instruction.ISINCheckDigit(body)
		m.bonds = append(m.bonds, body+string(digit))
	}
	return m
}

// skewed maps a fraction to one of count things, the first far likelier than the last.
func skewed(fraction float64, count int) int { return int(math.Pow(float64(count+1), fraction)) - 1 }

func scatter(n int) float64 { return float64(uint64(n)*0x9e3779b97f4a7c15>>11) / (1 << 53) }

func (m *Market) account(n int) instruction.Account {
	return instruction.Account{Member: uint64(skewed(scatter(3*n), MarketMembers)), ID: strconv.Itoa(n)}
}

func (m *Market) bond(account, which int) string {
	return m.bonds[skewed(scatter(3*account+1+which), marketBonds)]
}

func (m *Market) trader() int {
	if m.IntN(2) == 0 {
		return m.IntN(m.accounts)
	}
	return skewed(m.Float64(), m.accounts)
}

// Found puts the members in a genesis file.
func (m *Market) Found(file *genesis.File) {
	for id := range uint64(MarketMembers) {
		file.Members = append(file.Members, genesis.Member{ID: id, Key: genesis.Key(Key(id, 0))})
	}
}

// Holdings calls hold with each opening position.
func (m *Market) Holdings(hold func(account instruction.Account, asset string, quantity uint64)) {
	for n := range m.accounts {
		for _, asset := range []string{"USD", m.bond(n, 0), m.bond(n, 1)} {
			hold(m.account(n), asset, 1e9)
		}
	}
}

// Transfer is free of payment, or of the given kind, with equal odds.
func (m *Market) Transfer(paid instruction.Kind) instruction.Instruction {
	m.refs++
	seller := m.trader()
	in := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprintf("TRADE-%010d", m.refs), Expiry: 1 << 42,
		From: m.account(seller), To: m.account(m.trader()), ISIN: m.bond(seller, m.IntN(2)), Quantity: 1 + m.Uint64N(10_000)}
	if m.IntN(2) == 0 {
		in.Kind, in.Currency, in.Amount = paid, "USD", in.Quantity*99
	}
	return in
}

// Block draws the bodies of that many transfers.
func (m *Market) Block(size int) (bodies [][]byte) {
	for range size {
		bodies = append(bodies, Body(m.Transfer(instruction.DVP), nil))
	}
	return bodies
}
