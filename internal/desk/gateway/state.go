package gateway

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// state is all that a gateway must not forget. Its JSON is what has changed since it was
// last saved, so reading each of the journal's records into it in turn builds it up again.
type state struct {
	Progress progress
	// Entries are the member's instructions that have not ended. A trade's name is its TxId, and a request's is its ref.
	Entries table[string, entry] `json:",omitzero"`
	// Resting are further entries, packed: see resting.go. No name is in both.
	Resting table[string, []byte] `json:",omitzero"`
	// TxIDs maps a ref to its trade's TxId, for each entry whose Ref is set.
	TxIDs table[string, string] `json:",omitzero"`
	// Waiting are the numbers, up to Progress.Read, of the messages that have yet to be acted on.
	Waiting table[uint64, waiting] `json:",omitzero"`
	// Alleged are the other members' unmatched instructions, by sender and ref.
	Alleged table[string, allegement] `json:",omitzero"`
	// Cosigned has the step of each open trade that another member has sent, and this one has signed, by sender and ref.
	Cosigned table[string, instruction.Outcome] `json:",omitzero"`
	// Postings are the movements of bonds since the last day's statement. Queries are the statements that are still to
	// be written.
	Postings table[uint64, posting] `json:",omitzero"`
	Queries  table[uint64, query]   `json:",omitzero"`
	// Admitted are the BICs of members who are not founders. Nodes may prune the receipts that proved them.
	Admitted table[uint64, string] `json:",omitzero"`
	// OldEndings are the keys of the trades whose endings a gateway of format 1 reported last, if it stopped within a block.
	OldEndings table[string, struct{}] `json:",omitzero"`

	// requested counts, by TxId, the entries of requests.
	requested map[string]int
	// linked has, by TxId, the links of the entries that have any.
	linked map[string]instruction.Links
	// namedBy has those entries by the TxIds that they name, and ownSides the sides between own accounts by their terms.
	namedBy  nameIndex[string]
	ownSides nameIndex[side]
	// owed has the names of the allegements that are Owed, and perhaps of some that no longer are.
	owed []string
}

// A waiting is a message that has yet to be acted on in full.
type waiting struct {
	// Taken are the places in it of the requests that have been.
	Taken []int `json:",omitzero"`
	// Came is when it reached the inbox, and Contents what it was first read as. Both are 0 in a state of release 0.3.
	Came     int64       `json:",omitzero"`
	Contents fingerprint `json:",omitzero"`
}

// A progress is saved whole in each record. A field that was left out at zero would get an earlier record's value back.
type progress struct {
	Format int
	// Owner keeps a directory from being used for another member or chain.
	Owner string
	// Aliases is the fingerprint of the key that the names in the state go by, if any, and AliasRules are its settings.
	Aliases, AliasRules string
	// ID is random, and keeps this gateway's own refs and ids apart from any other's.
	ID string
	// File is the journal that this was saved in, by which a copy is told from it.
	File disk.Identity
	// Cursor is the next outcome to read. All blocks below its Height have been read.
	Cursor receipt.Cursor
	// Root is that of the member's history as far as it has been read. If RootAt is beyond the Cursor's number, as in the middle
	// of a page, that is the number of the next outcome.
	Root   genesis.Hash
	RootAt uint64
	// Restarted is the epoch of the last restart of the network that the state has been found to agree with.
	Restarted uint32
	// Read and Written count the files taken from the inbox and made for the outbox.
	Read, Written uint64
	// Serial counts the entries, postings and queries, to order them.
	Serial uint64
	// ReplayedFrom is the Options.ReplayFrom of the first start. It never changes, and the zero Date has no JSON.
	ReplayedFrom instruction.Date `json:",omitzero"`
	// ReplayEnd is the first height that was not yet final when a replay began.
	ReplayEnd uint64
	// PeriodStart is the end of the last day that has had its statement, or the time of the first start.
	PeriodStart int64
	// Stated and Filed count the pages and the postings' receipts that have been written for that period's day.
	Stated, Filed int
	// CashSince is the time from which the postings include all cash. A gateway of format 1 kept none.
	CashSince int64
	// CashKeptFrom is the time from which the history is known to be whole, if a migration has given up some of a period's.
	CashKeptFrom int64
	// HalfMatched is the name of an entry whose match has been noted, while that of its other side is still to be.
	HalfMatched string
	// Repaid is when a repayment last ended a closing leg, and in which bond. That leg's claims follow it.
	Repaid repayment
	// SplitHeight is a block within which a gateway of format 1 stopped. SplitPostings counts the postings that it had made
	// of that block, and that have yet to be read again.
	SplitHeight   uint64
	SplitPostings int
}

type repayment struct {
	ISIN string
	AsOf int64
}

// An allegement has the other member's encoded instruction, unless a gateway of format 1 noted it.
type allegement struct {
	Body []byte `json:",omitzero"`
	// Unannounced says that a replay has found it open, and has yet to come to it.
	Unannounced bool `json:",omitzero"`
	// Owed says that a new gateway has found it open, and has yet to give notice of it. Held is as it was listed.
	Owed bool              `json:",omitzero"`
	Held instruction.Sides `json:",omitzero"`
}

// An entry is one of the member's instructions.
type entry struct {
	Serial uint64
	// Number is that of its message. Unsent means that it is known never to have left the gateway.
	Number uint64 `json:",omitzero"`
	Unsent bool   `json:",omitzero"`
	// Label is the name of the file that held the message, and Message its contents. Request is the index of this
	// request within the message. Body is the encoded instruction. Message is nil if the instruction was sent without
	// the gateway. Message and Body are dropped once the instruction has ended.
	Label   string `json:",omitzero"`
	Message []byte `json:",omitzero"`
	Request int    `json:",omitzero"`
	Body    []byte `json:",omitzero"`
	// Came is when a request reached the inbox, in Unix milliseconds. A hold or a release is signed as of then. It is 0 in the journal of an older build.
	Came int64 `json:",omitzero"`
	// Ref is its ref in the ledger, if that is not its name: for a renewed request, or a corrected trade from format 1.
	Ref string `json:",omitzero"`
	iso20022.Standing
	Held, Cancelling instruction.Sides `json:",omitzero"`
	// SellersAmount, unless it is 0, settles in place of this buyer's own.
	SellersAmount uint64 `json:",omitzero"`
	// HasStandIn says that a hold has been entered for this cancellation.
	HasStandIn bool `json:",omitzero"`
	// Target is the TxId that a request is about.
	Target string `json:",omitzero"`
	// Requests are the marks of those about a trade, and Released says that it may have been released.
	Requests []string `json:",omitzero"`
	Released bool     `json:",omitzero"`
	// Modified says that a request has asked to change a trade's priority or partial indicator.
	Modified bool `json:",omitzero"`
	// Listed says that it is known only from the list of open trades.
	Listed bool `json:",omitzero"`
	// MatchedWith is the ref of a trade's other side, if that is known to be the member's too.
	MatchedWith string `json:",omitzero"`

	// decoded caches the decoding of Body, and parsed that of Message until the first outcome.
	// sending is set once this process has given the instruction to the client.
	// withdrawn is set once the entry has been deleted without an outcome. None of them is saved.
	decoded   *instruction.Instruction
	sending   *sending
	parsed    *iso20022.Message
	withdrawn bool
	// isOpen is set if the nodes list the trade as open, though it has had no receipt.
	isOpen bool
	// fixed caches isFixed.
	fixed *bool
}

func (e *entry) answered() bool { return e.Outcome != 0 || e.withdrawn }

// instruction returns Body, decoded. It is the zero Instruction if Body is empty, as it is once the instruction has
// ended.
func (e *entry) instruction() *instruction.Instruction {
	if e.decoded == nil {
		in, _ := instruction.DecodeBody(e.Body)
		e.decoded = &in
	}
	return e.decoded
}

// source returns the message that gave rise to the entry, or the zero Message if there is none.
func (e *entry) source() *iso20022.Message {
	if e.parsed != nil {
		return e.parsed
	}
	message, _ := iso20022.Parse(e.Message)
	return message
}

// nameOf returns the name of the entry for one of the member's refs.
func (s *state) nameOf(ref string) string {
	if id := s.TxIDs.rows[ref]; id != nil {
		return *id
	}
	return ref
}

// setEntry replaces or deletes an entry, and keeps TxIDs and the indexes in step.
func (s *state) setEntry(name string, e *entry) {
	s.Resting.set(name, nil)
	if old := s.Entries.rows[name]; old != nil {
		s.TxIDs.set(old.Ref, nil)
		s.namedBy.remove(s.linked[name].With, name)
		s.namedBy.remove(s.linked[name].After, name)
		s.ownSides.remove(sideOf(old.instruction()), name)
		delete(s.linked, name)
		if s.requested[old.Target]--; s.requested[old.Target] == 0 {
			delete(s.requested, old.Target)
		}
	}
	if e != nil {
		if s.index(name, e); e.Ref != "" {
			s.TxIDs.set(e.Ref, &name)
		}
	}
	s.Entries.set(name, e)
}

func (s *state) index(name string, e *entry) {
	s.requested[e.Target]++
	if links := e.instruction().Schedule.Links; links.With != "" || links.After != "" {
		s.linked[name] = links
		s.namedBy.add(links.With, name)
		s.namedBy.add(links.After, name)
	}
	if isTwoSided(e.instruction()) {
		s.ownSides.add(sideOf(e.instruction()), name)
	}
}

func (s *state) indexEntries() {
	s.requested, s.linked = map[string]int{}, map[string]instruction.Links{}
	s.namedBy, s.ownSides = nameIndex[string]{}, nameIndex[side]{}
	for name, e := range s.Entries.rows {
		s.index(name, e)
	}
	for name, alleged := range s.Alleged.rows {
		if alleged.Owed {
			s.owed = append(s.owed, name)
		}
	}
	slices.Sort(s.owed)
}

// dropEnded forgets the instructions that have ended. A trade stays until the requests about it have ended too, since
// their replies say what became of it.
func (s *state) dropEnded() {
	for name, e := range maps.Clone(s.Entries.changed) {
		for e != nil && e.Outcome.Ended() && s.requested[name] == 0 {
			s.setEntry(name, nil)
			name, e = e.Target, s.entry(e.Target)
		}
	}
}

func (s *state) nextSerial() uint64 {
	s.Progress.Serial++
	return s.Progress.Serial
}

func (s *state) unanswered() []*entry {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(s.Entries.rows)), (*entry).answered)
	slices.SortFunc(entries, byMessage)
	return entries
}

// byMessage orders entries as the back office has. Those that were saved without a Number come first.
func byMessage(a, b *entry) int {
	if a.Number == 0 && b.Number == 0 {
		return cmp.Compare(a.Serial, b.Serial)
	}
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Request, b.Request))
}

// changeLog is what the journal needs of a table.
type changeLog interface {
	IsZero() bool
	markSaved()
	isLoaded() bool
	inParts(yield func() bool)
}

func (s *state) tables() []changeLog {
	return []changeLog{&s.Entries, &s.Resting, &s.TxIDs, &s.Waiting, &s.Alleged, &s.Cosigned, &s.Postings, &s.Queries, &s.Admitted, &s.OldEndings}
}

func (s *state) markSaved() {
	for _, table := range s.tables() {
		table.markSaved()
	}
}

// A table is a map that knows which of its rows have changed.
type table[Key cmp.Ordered, Row any] struct {
	rows map[Key]*Row
	// changed has nil for a row that was deleted.
	changed map[Key]*Row
	// loaded says that there are new rows besides those, so that all must be saved.
	loaded bool
}

// set stores a row, or deletes it if row is nil, and marks it as changed. A caller that changes a row in place must
// call set again, or the change is not saved.
func (t *table[Key, Row]) set(key Key, row *Row) {
	if t.rows == nil {
		t.rows, t.changed = map[Key]*Row{}, map[Key]*Row{}
	}
	if row == nil && t.rows[key] == nil {
		return
	}
	t.rows[key], t.changed[key] = row, row
	if row == nil {
		delete(t.rows, key)
	}
}

// load is set for very many rows at once. It keeps no list of them.
func (t *table[Key, Row]) load(key Key, row *Row) {
	t.set(key, row)
	t.forget(key)
}

// forget takes a row off the list of changes. The whole table is then saved afresh.
func (t *table[Key, Row]) forget(key Key) {
	delete(t.changed, key)
	t.loaded = true
}

func (t *table[Key, Row]) keys() []Key    { return slices.Sorted(maps.Keys(t.rows)) }
func (t *table[Key, Row]) isLoaded() bool { return t.loaded }

// markSaved makes a new map, since one that has once been large is slow to go through for ever.
func (t *table[Key, Row]) markSaved() {
	if t.loaded = false; len(t.changed) > 0 {
		t.changed = map[Key]*Row{}
	}
}

// inParts marks all rows as changed, a few at a time, and yields after each few. The caller must save those.
func (t *table[Key, Row]) inParts(yield func() bool) {
	const few = 4096
	for key, row := range t.rows {
		if t.changed[key] = row; len(t.changed) >= few && !yield() {
			return
		}
	}
}

// IsZero leaves a table that has not changed out of a record.
func (t *table[Key, Row]) IsZero() bool { return len(t.changed) == 0 }

// MarshalJSON writes the changes.
func (t *table[Key, Row]) MarshalJSON() ([]byte, error) { return json.Marshal(t.changed) }

// UnmarshalJSON applies the changes that MarshalJSON wrote.
func (t *table[Key, Row]) UnmarshalJSON(data []byte) error {
	var changes map[Key]*Row
	err := json.Unmarshal(data, &changes)
	for key, row := range changes {
		t.set(key, row)
	}
	return err
}
