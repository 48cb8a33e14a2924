package state

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A Sought finds an account in two steps. Other work can be done between them, while the account's slot is fetched.
type Sought struct {
	id     string
	member uint32
	// in is nil if the member is unknown, or has no account.
	in   *Directory
	name name
}

// Aim is the first step.
func (s *Sought) Aim(account *instruction.Account, members *Members, books []*Book) {
	member, known := members.Index(account.Member)
	if s.in = nil; known && books[member].Accounts.count > 0 {
		s.id, s.member, s.in, s.name = account.ID, member, &books[member].Accounts, nameOf(account.ID)
		at := s.in.home(s.name.hash)
		prefetch.Slice(s.in.slots[at:min(at+3, len(s.in.slots))])
	}
}

// Find is the second.
func (s *Sought) Find() (_ Party, isOpen bool) {
	if s.in != nil {
		if slot := s.in.slotNamed(s.id, &s.name); !slot.isEmpty() {
			return Party{s.member, slot.account()}, true
		}
	}
	return Party{}, false
}
