// Package tradepage is what nodes and clients must agree on to compare pages of open trades: which trades a request asks
// for, and a page's digest.
package tradepage

import (
	"crypto/sha256"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// The limits of a request.
const (
	MaxPageSize = 16384
	MaxRefs     = 256
	MaxDates    = 4096
)

// Filter returns the test of a request's refs and dates.
func Filter(request *v1.ListOpenTradesRequest, calendar genesis.Calendar) func(body []byte, step string) bool {
	dates := slices.Sorted(slices.Values(request.UnmatchedDueOn))
	isListed := func(due int64) bool {
		_, found := slices.BinarySearch(dates, uint32(calendar.DateAt(due)))
		return due != 0 && found
	}
	var in instruction.Instruction
	return func(body []byte, step string) bool {
		if len(request.Refs) > 0 {
			if _, ref := instruction.NameOf(body); !slices.Contains(request.Refs, ref) {
				return false
			}
		}
		return len(dates) == 0 ||
			step == instruction.Unmatched.String() && in.ParseValidBody(body) == nil && (isListed(in.Schedule.Due) || isListed(in.Schedule.Repo.Due))
	}
}

// Digest stands for a page's trades, as docs/specification/api.md says.
func Digest(trades []*v1.OpenTrade) []byte {
	const namesCash = 2
	sum := sha256.New()
	var b []byte
	for _, t := range trades {
		b = wire.AppendBytes(wire.AppendBytes(b[:0], t.GetBody()), t.GetStep())
		b = wire.AppendUvarints(b, t.GetSettledQuantity(), t.GetSettledAmount(), uint64(t.GetHeldBy()), uint64(t.GetCancellationRequestedBy()), uint64(t.GetLapseMs()), t.GetSellersAmount())
		if b = wire.AppendBool(b, t.GetClosing()); t.GetFromCashAccount() != "" || t.GetToCashAccount() != "" {
			b[len(b)-1] |= namesCash
			b = wire.AppendBytes(wire.AppendBytes(b, t.FromCashAccount), t.ToCashAccount)
		}
		sum.Write(b)
	}
	return sum.Sum(nil)
}
