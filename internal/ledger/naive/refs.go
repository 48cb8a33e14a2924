package naive

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// refs is what is remembered of past instructions.
type refs struct {
	// log has every entry ever made. Those before forgotten.entries no longer count.
	log            []entry
	forgotten, now mark
	marks          []mark
	// postdated has the signing time until which each entry is kept.
	postdated map[entry]int64
}

type mark struct {
	height  uint64
	entries int
	edge    int64
}

// An entry says that terms have used a ref, or have been refused.
type entry struct {
	name
	terms   string
	refusal instruction.Outcome // RefUsed, Expired or neither
	expiry  int64               // only if Expired
}

type name struct {
	member uint64
	ref    string
}

func nameOf(in instruction.Instruction) name { return name{in.Sender(), in.Ref} }

func termsOf(in instruction.Instruction) string { return string(in.AppendTerms(nil)) }

// after returns what is remembered when a block of that time begins.
func (r refs) after(now int64, parameters genesis.Parameters) refs {
	window, least := int64(parameters.RefWindow), int(parameters.RefsKept)
	r.log, r.marks, r.postdated, r.now.entries = slices.Clone(r.log), slices.Clone(r.marks), maps.Clone(r.postdated), len(r.log)
	last := r.forgotten
	if len(r.marks) > 0 {
		last = r.marks[len(r.marks)-1]
	}
	if window > 0 && r.now.edge-last.edge > window/32 && r.now.entries-last.entries >= least/32 {
		r.marks = append(r.marks, r.now)
	}
	r.now.height, r.now.edge = r.now.height+1, max(r.now.edge, now+min(window/4, 30_000))
	for len(r.marks) > 0 && now-r.marks[0].edge >= window && len(r.log)-r.marks[0].entries >= least &&
		r.now.height-r.marks[0].height >= uint64(parameters.RefWindow/parameters.BlockInterval) {
		r.forgotten, r.marks = r.marks[0], r.marks[1:]
	}
	for kept, stamp := range r.postdated {
		if stamp < r.now.edge {
			r.log = append(r.log, kept)
			delete(r.postdated, kept)
		}
	}
	return r
}

// TooOld reports whether an instruction with this signing time can no longer get an outcome.
func (n *Ledger) TooOld(stamp int64) bool { return stamp < n.refs.forgotten.edge }

// take gives an instruction its leaf, if it is to have one.
func (n *Ledger) take(in instruction.Instruction, now int64) {
	r, ref, terms := &n.refs, nameOf(in), termsOf(in)
	user, used := n.userOf(ref)
	remembers := func(e entry) bool { return slices.Contains(r.log[r.forgotten.entries:], e) || r.postdated[e] > 0 }
	reuse, expiry := entry{ref, terms, instruction.RefUsed, 0}, entry{ref, terms, instruction.Expired, in.Expiry}
	switch {
	case n.TooOld(in.Stamp) || !r.hasRoomFor(in) || user == terms || remembers(expiry) || used && remembers(reuse):
	case used:
		n.addLeaf(in, instruction.RefUsed)
		r.log = append(r.log, reuse)
		since := r.forgotten
		if len(r.marks) > 0 {
			since = r.marks[len(r.marks)-1]
		}
		if renewal := (entry{name: ref, terms: user}); !slices.Contains(r.log[since.entries:], renewal) {
			r.log = append(r.log, renewal)
		}
		r.keep(in.Stamp, reuse, entry{name: ref, terms: user})
	case now > in.Expiry:
		n.addLeaf(in, instruction.Expired)
		r.log = append(r.log, expiry)
		r.keep(in.Stamp, expiry)
	default:
		n.carryOut(in, now)
		r.noteUse(in)
		r.keep(in.Stamp, entry{name: ref, terms: terms})
	}
}

func (n *Ledger) addLeaf(in instruction.Instruction, outcome instruction.Outcome) {
	n.Leaves = append(n.Leaves, Leaf{Body: string(in.AppendBody(nil)), Outcome: outcome})
}

// noteUse is called for an instruction's first outcome, and for a later one that ends it.
func (r *refs) noteUse(in instruction.Instruction) {
	r.log = append(r.log, entry{name: nameOf(in), terms: termsOf(in)})
}

func (n *Ledger) userOf(ref name) (terms string, used bool) {
	for _, open := range n.openInstructions() {
		if nameOf(open) == ref {
			return termsOf(open), true
		}
	}
	for _, e := range slices.AppendSeq(slices.Clip(n.refs.log[n.refs.forgotten.entries:]), maps.Keys(n.refs.postdated)) {
		if e.name == ref && e.refusal == 0 {
			return e.terms, true
		}
	}
	return "", false
}

func (r *refs) hasRoomFor(in instruction.Instruction) bool {
	if in.Stamp < r.now.edge {
		return true
	}
	others := 0
	for kept := range r.postdated {
		if kept.member == in.Sender() {
			others++
		}
	}
	return in.Stamp-r.now.edge <= 32*24*60*60*1000 && others < 4096 && (others < 8 || in.Kind != instruction.Petition)
}

func (r *refs) keep(stamp int64, entries ...entry) {
	for _, e := range entries {
		if stamp >= r.now.edge {
			r.postdated[e] = max(stamp, r.postdated[e])
		}
	}
}
