package peer

import (
	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Crowd stands for leaves that have begun large messages and never finish them.
func (t *Transport) Crowd() { t.unfinished.Add(maxUnfinished) }

// AllowAnyNumberOfCalls lets a test make in a second the calls that would take a peer minutes.
func (t *Transport) AllowAnyNumberOfCalls(peer stake.Index) { t.link(peer).calls.SetLimit(rate.Inf) }

const SilenceTime, SecondCall = silenceTime, secondCall

// NewPass is newPass.
var NewPass = newPass

// Age makes a transport that has yet to call anyone one that has been running for long.
func (t *Transport) Age() { t.madeAt = t.madeAt.Add(-StartTime) }

// Thrift has a transport ask for nods as one with many links does.
func (t *Transport) Thrift() { t.kept.Store(FewLinks + 1) }

// IsDeaf reports whether all links have been quiet for deafTime.
func (t *Transport) IsDeaf() bool { return t.deaf.Load() }
