package ledger

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

func TestTheBacklogCountsWhatWaitsUntilTheClockHasCaughtUp(t *testing.T) {
	s := playBesideABacklog(t, 1, func(*Limits) {}, "cover FOP 1>0 bond=100 due=2s\nfails FOP 77>0 bond=500 due=2s", "7x short# FOP 0>2 bond=500")
	s.block("14s", "3x more# FOP 0>2 bond=500")
	backlog := s.play.Membership().Backlog()
	if len(backlog.Members) != 1 || backlog.Members[ledgertest.Members[0]] != (Waiting{Now: 10, Begun: 10}) || backlog.Room != s.play.Limits.Aside {
		t.Errorf("the backlog is %+v", backlog)
	}
	if most := s.play.Membership().Clock().Heaviest; most.Member != ledgertest.Members[3] {
		t.Errorf("the heaviest is %+v", most)
	}
	if s.play.catchUp(); len(s.play.Membership().Backlog().Members) > 0 || s.play.Membership().Clock().Heaviest != (Burden{}) {
		t.Errorf("it has caught up, and the backlog is %+v", s.play.Membership().Backlog())
	}
}

func TestTheRoomToWaitGrowsOnlyInVersion5(t *testing.T) {
	if own, all := state.StandardLimits.RoomAside(uint32(genesis.Version4)); own != 1<<17 || all != 1<<20 {
		t.Errorf("version 4 has room for %d and %d", own, all)
	}
	// A block of the default size has fewer instructions, since each counts for over 64 bytes.
	if own, _ := state.StandardLimits.RoomAside(5); own < 48<<20/64 {
		t.Errorf("version 5 has room for %d", own)
	}
}
