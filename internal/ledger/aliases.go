package ledger

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
)

// What callers need of the ledger's parts, so that they import only this package.
type (
	Leaf           = state.Leaf
	Limits         = state.Limits
	Member         = state.Member
	Notice         = state.Notice
	OpenTrade      = state.OpenTrade
	Ref            = state.Ref
	User           = users.User
	View           = users.View
	ImportedTrade  = trades.ImportedTrade
	ImportedPayout = payouts.ImportedPayout
	ImportedHolder = payouts.ImportedHolder
)

// These are as in package state.
const (
	Earlier       = state.Earlier
	MaxPosition   = state.MaxPosition
	UnagreedParts = state.UnagreedParts
)

// ErrKeyReplaced means that a signature was made with a key that its member has since replaced.
var ErrKeyReplaced = state.ErrKeyReplaced
