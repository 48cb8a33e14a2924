package sim

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
)

// A firstUse is the first outcome under a ref.
type firstUse struct {
	height uint64
	body   string
	ended  bool
}

// usedRefs is every ref of the final chain. It stands for the members' proven histories, and relies on nothing that the
// real or the naive ledger remembers.
type usedRefs struct {
	uses map[instruction.RefKey]firstUse
	// height is the last that has been read.
	height uint64
}

// checkOnce reads the new final blocks, and checks that no ref has been used twice, and no instruction ended twice.
func (d *desks) checkOnce() {
	for h := &d.history; h.height+1 < uint64(len(d.judge.leaves)); {
		h.height++
		for _, leaf := range d.judge.leaves[h.height] {
			in, _ := instruction.DecodeBody([]byte(leaf.Body)) // Only a valid instruction gets a leaf.
			if in.Kind.IsProceeds() {
				continue
			}
			d.noteUse(in.Sender(), in.Ref, leaf)
			for _, cosigner := range instruction.CosignersWithRefs([]byte(leaf.Body)) {
				d.noteUse(cosigner.Member, cosigner.Ref, leaf)
			}
		}
	}
}

func (d *desks) noteUse(member uint64, ref string, leaf naive.Leaf) {
	h, key := &d.history, instruction.KeyOfRef(member, ref)
	first, used := h.uses[key]
	switch {
	case !used:
		first = firstUse{height: h.height, body: leaf.Body}
	case first.ended || first.body != leaf.Body:
		d.fail("%q of member %d was used at height %d, and is %v at height %d", ref, member, first.height, leaf.Outcome, h.height)
	}
	first.ended = leaf.Outcome.Ended()
	h.uses[key] = first
}

func (h *usedRefs) hasRefOf(cosigner instruction.Signature) bool {
	_, used := h.uses[instruction.KeyOfRef(cosigner.Member, cosigner.Ref)]
	return used && cosigner.Ref != ""
}

// consultHistory does what a desk does when a relay says that an order's ref is used, or may be. It reports whether it is.
func (d *desks) consultHistory(o *order) bool {
	d.checkOnce()
	first, used := d.history.uses[o.RefKey()]
	switch {
	case !used && slices.ContainsFunc(o.Signatures, d.history.hasRefOf):
		d.withdrawn++
		d.finish(o)
	case !used:
		d.signedAgain++
		for i, signature := range o.Signatures {
			if signature.Ref != "" {
				o.Signatures[i].Checked = d.history.height
			}
		}
		signedAt := o.signedAt
		o.Checked, o.encoded = d.history.height, nil
		d.sign(o)
		o.signedAt = signedAt
	case !strings.HasPrefix(first.body, string(o.AppendTerms(nil))):
		d.reused++
		d.finish(o)
	case first.height <= o.issuedAfter:
		o.signedAt = d.now // The order repeats an old one. Searching for an archive is no part of the promised wait.
	}
	return used
}
