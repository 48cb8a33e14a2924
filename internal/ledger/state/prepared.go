package state

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
)

// Stride is how many instructions are parsed together, which is enough to fill the lanes that hash their refs.
const Stride = 16

// Prepared is an instruction with all that can be worked out before its turn.
type Prepared struct {
	instruction.Instruction
	Malformed          bool
	OwnKey             instruction.RefKey
	Bond, Cash         uint64 // asset codes
	FromGuess, ToGuess guess
	// OtherSide is a guess at the hash under which its other side waits, if it has one.
	OtherSide uint64
	// jointDigest is for JointName, of the second signature.
	refDigest, jointDigest hashqueue.Digest
}

// Prepare fills a window from as many bodies. valid says that each has been validated, unless it is empty.
func Prepare(window []Prepared, bodies [][]byte, valid bool) {
	parse, q := (*instruction.Instruction).ParseBody, hashqueue.New()
	if valid {
		parse = (*instruction.Instruction).ParseValidBody
	}
	for i := range window {
		p := &window[i]
		p.Malformed = parse(&p.Instruction, bodies[i]) != nil
		p.Bond, p.Cash = AssetCode(p.ISIN), AssetCode(p.Currency)
		p.QueueRefKey(q, &p.refDigest)
		if p.IsJoint(1) {
			instruction.QueueKeyOfRef(q, &p.jointDigest, p.Signatures[1].Member, p.Ref)
		}
	}
	q.Close()
	for i := range window {
		window[i].OwnKey = instruction.RefKey(window[i].refDigest[:])
	}
}

// JointName returns the instruction's ref as one of a signer's, for which IsJoint must hold.
func (p *Prepared) JointName(signature int) refs.Name {
	if signature == 1 {
		return refs.Name{Sender: p.Signatures[1].Member, Ref: p.Ref, Key: instruction.RefKey(p.jointDigest[:])}
	}
	return refs.NameOf(p.Signatures[signature].Member, p.Ref)
}

func (p *Prepared) Name() refs.Name { return refs.Name{Sender: p.Sender(), Ref: p.Ref, Key: p.OwnKey} }
