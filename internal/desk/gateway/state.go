package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// state is all that a gateway must not forget. Its JSON is what has changed since it was
// last saved, so reading each of the journal's records into it in turn builds it up again.
type state struct {
	Progress progress
	// Entries are the member's instructions by name: the open ones, and for a while those that were turned away at admission.
	// A trade's name is its TxId, and a request's is its ref.
	Entries table[string, entry] `json:",omitzero"`
	// TxIDs maps a ref to its trade's TxId, for each entry whose Ref is set.
	TxIDs table[string, string] `json:",omitzero"`
	// Requests has, by TxId, the ids of the requests to hold, release or cancel an open trade that are on their way or
	// have taken effect. The trade may be older than the gateway, and have no entry.
	Requests table[string, []string] `json:",omitzero"`
	// Alleged are the other members' unmatched instructions of which notice has been given, by sender and ref.
	Alleged table[string, struct{}] `json:",omitzero"`
	// Postings are the movements of bonds since the last day's statement. Queries are the statements that are still to
	// be written.
	Postings table[uint64, posting] `json:",omitzero"`
	Queries  table[uint64, query]   `json:",omitzero"`
	// Admitted are the BICs of members who are not founders. Nodes may prune the receipts that proved them.
	Admitted table[uint64, string] `json:",omitzero"`
}

type progress struct {
	// Owner keeps a directory from being used for another member or chain.
	Owner string
	// ID is random, and keeps this gateway's own refs and ids apart from any other's.
	ID string
	// Cursor is the next receipt to read.
	Cursor client.Cursor
	// Read and Written count the files taken from the inbox and made for the outbox.
	Read, Written uint64
	// Serial counts the entries, postings and queries, to order them.
	Serial uint64
	// Began is the time of the first start. The entries say nothing of TxIds that were signed before it. It is by the
	// gateway's clock if that is ahead of the chain's time, since a block may be dated before what it holds was signed.
	Began int64
	// PeriodStart is the end of the last day that has had its statement, or the time of the first start.
	PeriodStart int64
	// Ended says which entries of the index of ended trades count.
	Ended endedSpan
}

// An entry is one of the member's instructions.
type entry struct {
	Serial uint64
	// Label is the name of the file that held the message, and Message its contents. Request is the index of this
	// request within the message. Signed is the encoded instruction. Message is nil if the instruction was sent without
	// the gateway. Message and Signed are dropped once the instruction has ended.
	Label   string `json:",omitzero"`
	Message []byte `json:",omitzero"`
	Request int    `json:",omitzero"`
	Signed  []byte `json:",omitzero"`
	// Ref is a trade's ref in the ledger, if that is not its TxId. The ledger's refusal uses up a
	// ref, so the corrected message of a rejected trade needs another.
	Ref string `json:",omitzero"`
	// Outcome is the instruction's latest outcome. It stays 0, and Rejected is set, if the admission check turned the
	// instruction away.
	Outcome  instruction.Outcome
	Rejected bool `json:",omitzero"`
	// Correctable means that the ledger rejected the trade outright, which leaves its TxId free.
	Correctable bool `json:",omitzero"`
	// Ended is when the instruction ended or was rejected, in Unix milliseconds. It is 0 until then.
	Ended int64 `json:",omitzero"`
	// Target is the TxId that a request is about, and RequestID identifies the request, if its message has a BizMsgIdr.
	Target    string `json:",omitzero"`
	RequestID string `json:",omitzero"`

	// decoded caches the decoding of Signed. sending is set once this process has given the instruction to the client.
	// Neither is saved.
	decoded *instruction.Instruction
	sending *sending
	// listed is a request's trade as nodes have listed it. It is nil until they have been asked, and is not saved either.
	listed atomic.Pointer[listedSide]
}

func (e *entry) answered() bool { return e.Outcome != 0 || e.Rejected }

// instruction returns Signed, decoded. It is the zero Instruction if Signed is empty, as it is once the instruction has
// ended.
func (e *entry) instruction() *instruction.Instruction {
	if e.decoded == nil {
		in, _ := instruction.Decode(e.Signed)
		e.decoded = &in
	}
	return e.decoded
}

// source returns the message that gave rise to the entry, or the zero Message if there is none.
func (e *entry) source() *iso20022.Message {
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

// setEntry replaces or deletes an entry, and keeps TxIDs in step.
func (s *state) setEntry(name string, e *entry) {
	if old := s.Entries.rows[name]; old != nil && old.Ref != "" {
		s.TxIDs.set(old.Ref, nil)
	}
	if e != nil && e.Ref != "" {
		s.TxIDs.set(e.Ref, &name)
	}
	s.Entries.set(name, e)
}

// noteRequest records whether a request stands: that is, whether it is on its way or has taken effect. While it stands,
// a repeat of its message is refused, since a release that is sent again must not undo a later hold. A request that has
// failed may be sent again.
func (s *state) noteRequest(request *entry, stands bool) {
	if request.RequestID == "" {
		return
	}
	ids := slices.DeleteFunc(s.requestsAbout(request.Target), func(id string) bool { return id == request.RequestID })
	if stands {
		ids = append(ids, request.RequestID)
	}
	if len(ids) == 0 {
		s.Requests.set(request.Target, nil)
	} else {
		s.Requests.set(request.Target, &ids)
	}
}

func (s *state) requestsAbout(id string) []string {
	if ids := s.Requests.rows[id]; ids != nil {
		return *ids
	}
	return nil
}

// nextRef makes a ref of the gateway's own for the next entry. The hint is for people who read it.
func (s *state) nextRef(hint string) string {
	return fmt.Sprintf("%.12s-%s-%d", hint, s.Progress.ID, s.Progress.Serial+1)
}

func (s *state) nextSerial() uint64 {
	s.Progress.Serial++
	return s.Progress.Serial
}

func (s *state) unanswered() []*entry {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(s.Entries.rows)), (*entry).answered)
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.Serial, b.Serial) })
	return entries
}

// changeLog is what the journal needs of a table.
type changeLog interface {
	IsZero() bool
	markSaved()
	markAllChanged()
}

func (s *state) tables() []changeLog {
	return []changeLog{&s.Entries, &s.TxIDs, &s.Requests, &s.Alleged, &s.Postings, &s.Queries, &s.Admitted}
}

// A table is a map that knows which of its rows have changed.
type table[Key cmp.Ordered, Row any] struct {
	rows map[Key]*Row
	// changed has nil for a row that was deleted.
	changed map[Key]*Row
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

func (t *table[Key, Row]) keys() []Key     { return slices.Sorted(maps.Keys(t.rows)) }
func (t *table[Key, Row]) markSaved()      { clear(t.changed) }
func (t *table[Key, Row]) markAllChanged() { maps.Copy(t.changed, t.rows) }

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
