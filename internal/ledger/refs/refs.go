// Package refs is the ledger's memory of used refs. It lets each ref be used once, for ever, in bounded space.
// docs/specification/ledger.md states the rules, and journal/refs-once.md says why they were chosen.
//
// Nobody can keep every ref: they come to 41 GB a day at 30,000 a second. So each sender's refs are kept in pages, and
// the oldest pages are forgotten. Two things remain of them. The horizon is the last height at which a forgotten ref
// can have been used. The floors are the highest forgotten ref of each series, such as T-4711.
//
// A ref above its floor was never forgotten, so if it is in no page it is new. For any other ref the instruction must
// claim, with a Checked of at least the horizon, that its sender's history up to there doesn't have it. No true claim
// reaches the height of the first use, and nor does that of the copy which ran, so neither can use the ref again.
package refs

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A Name is a sender's ref, with its key.
type Name struct {
	Sender uint64
	Ref    string
	Key    instruction.RefKey
}

// NameOf works out a ref's key.
func NameOf(sender uint64, ref string) Name {
	return Name{sender, ref, instruction.KeyOfRef(sender, ref)}
}

// Block is what the memory needs to know of a block, as that block begins.
type Block struct {
	Height uint64
	// Time is in Unix milliseconds.
	Time int64
	// Kept is the parameter refs_kept, and Members the number of members.
	Kept    uint32
	Members int
}

// pageSize is how many refs fill a page. Only a network that keeps very few has pages of under 1,024.
func (b Block) pageSize() int { return int(min(max(b.Kept/64, 1), 1024)) }

// share is how many of its refs each sender keeps, however many the others use.
func (b Block) share() int { return int(b.Kept) / max(b.Members, 1) }

// Memory is what the ledger knows of refs after one block. The zero value is that of a new chain.
//
// Next makes the memory of the following block, which shares nearly all its storage with this one. To undo a block,
// drop its memory and call Next on the parent's again: from then on the dropped one must not be read. One goroutine
// may change the newest memory while others read earlier ones.
type Memory struct {
	block Block
	// used counts the refs that the network has ever used.
	used         uint64
	shelves      [shelfCount]shelf
	reservations reservations
}

// A shelf has one kind of every member's refs. Most are on the first, and shelves.go has the others.
type shelf struct {
	senders     map[uint64]*sender
	ownsSenders bool
	// owned is the sender that own returned last, and ownedID what it was given. An envelope's refs are all one sender's.
	owned   *sender
	ownedID uint64
}

// sender is the memory of one member, or of all petitioners.
type sender struct {
	// height is that of the block which may still change this copy.
	height uint64
	// place counts the senders that the memory had before this one.
	place uint64
	// keys has the keys of all its pages, oldest first.
	keys    keyList
	full    []page
	newest  page
	stems   *stems
	floors  tops
	horizon uint64
	// ownsFull says that no earlier block's copy shares the full pages.
	ownsFull bool
	// reserving counts the reservations that it has made, and reserved the live ones of its refs.
	reserving, reserved int
}

// A page is a run of a sender's refs that are forgotten together.
type page struct {
	count int
	tops  tops
	// height and used are the block's height, and the network's count of used refs, when the page filled. On the shelf of
	// voided refs, its time stands in for its height, and so in the horizon too.
	height, used uint64
}

// Next returns the memory with which the next block begins. Heights must rise.
func (m *Memory) Next(block Block) *Memory {
	next := &Memory{block: block, used: m.used, reservations: m.reservations.fork()}
	for on := range shelfCount {
		next.shelves[on].senders = m.shelves[on].senders
		for id, s := range m.shelves[on].senders {
			for next.mayForget(s) {
				s = next.ownOn(on, id)
				s.forgetOldestPage()
			}
		}
	}
	next.lapseReservations()
	return next
}

func (m *Memory) mayForget(s *sender) bool {
	if len(s.full) == 0 {
		return false
	}
	oldest := &s.full[0]
	inLaterPages := s.keys.len() - s.newest.count - oldest.count
	return m.used-oldest.used >= uint64(m.block.Kept) && inLaterPages >= m.block.share()
}

func (s *sender) forgetOldestPage() {
	oldest := &s.full[0]
	s.floors = slices.Clone(s.floors)
	for i := range oldest.tops {
		s.floors = s.floors.raise(oldest.tops[i].series, string(oldest.tops[i].ref()))
	}
	s.keys.dropOldest(oldest.count)
	s.horizon, s.full = max(s.horizon, oldest.height), s.full[1:]
}

// accountOf returns whose pages a sender's refs go in. Petitioners share theirs, since there are thousands of them.
func accountOf(sender uint64) uint64 {
	if instruction.IsPetitioner(sender) {
		return instruction.Anyone
	}
	return sender
}

var blankSender sender

func (m *Memory) find(id uint64) *sender { return m.shelves[ownRefs].find(id) }

func (h *shelf) find(id uint64) *sender {
	if h.owned != nil && h.ownedID == id {
		return h.owned
	}
	if s := h.senders[accountOf(id)]; s != nil {
		return s
	}
	return &blankSender
}

// own returns this block's own copy of a sender's memory, to be changed.
func (m *Memory) own(id uint64) *sender { return m.ownOn(ownRefs, id) }

func (m *Memory) ownOn(on shelfNumber, id uint64) *sender {
	h := &m.shelves[on]
	s := h.find(id)
	if s.height != m.block.Height || s == &blankSender {
		s = m.copy(h, id, s)
	}
	h.owned, h.ownedID = s, id
	return s
}

func (m *Memory) copy(h *shelf, id uint64, s *sender) *sender {
	if !h.ownsSenders {
		h.senders, h.ownsSenders = maps.Clone(h.senders), true
	}
	if h.senders == nil {
		h.senders = map[uint64]*sender{}
	}
	if s == &blankSender {
		s = &sender{place: uint64(m.places())}
	} else {
		s = new(*s)
	}
	s.height, s.newest.tops, s.ownsFull = m.block.Height, slices.Clone(s.newest.tops), false
	h.senders[accountOf(id)] = s
	return s
}

// places counts the senders of all shelves.
func (m *Memory) places() (count int) {
	for i := range m.shelves {
		count += len(m.shelves[i].senders)
	}
	return count
}

// Used returns how many refs the network has ever used.
func (m *Memory) Used() uint64 { return m.used }

// Horizon returns the last height at which a sender can have used a ref that is now forgotten, or 0 if none is.
func (m *Memory) Horizon(sender uint64) uint64 { return m.find(sender).horizon }

// Has reports whether a ref is in its sender's pages.
func (m *Memory) Has(name Name) bool { return m.find(name.Sender).keys.has(name.Key) }

// Prefetch asks for what Has and Use will read first, ahead of their turn.
func (m *Memory) Prefetch(name Name) { m.find(name.Sender).prefetch(&name.Key) }

func (s *sender) prefetch(key *instruction.RefKey) {
	if t := s.keys.table; t != nil {
		prefetch.Start(&t.slots[t.homeOf(key).at])
	}
}

// mayHaveForgotten reports whether a ref can have been in a page that is gone.
func (s *sender) mayHaveForgotten(name Name) bool {
	return s.horizon != 0 && (!isRanked(name) || s.floors.reaches(s.stems.seriesOf(name.Ref), name.Ref))
}

// Bar returns the least Checked with which a ref that is in no page can be used.
func (m *Memory) Bar(name Name) uint64 {
	s := m.find(name.Sender)
	if !s.mayHaveForgotten(name) {
		return 0
	}
	if s.reserved == 0 {
		return s.horizon
	}
	return min(s.horizon, m.reservations.leastBar(name.Key))
}

// Use records that this block has used a ref. It keeps no reference to the ref's text.
func (m *Memory) Use(name Name) {
	s := m.own(name.Sender)
	m.used++
	if m.enter(s, name, m.block.Height); s.reserved > 0 {
		s.reserved -= m.reservations.kill(name.Key)
	}
}

// enter puts a ref in a sender's newest page, which notes that height if it fills.
func (m *Memory) enter(s *sender, name Name, height uint64) {
	s.keys.add(name.Key)
	s.newest.count++
	if isRanked(name) {
		var of series
		s.stems, of = s.stems.assign(name.Ref)
		s.newest.tops = s.newest.tops.raise(of, name.Ref)
	}
	if s.newest.count >= m.block.pageSize() {
		s.newest.height, s.newest.used = height, m.used
		s.full, s.newest = append(s.full, s.newest), page{}
	}
}
