package instruction

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// Each signer of an envelope signs the root of a Merkle tree over the instructions that name it. So a cosigner sees and
// signs only its own, and one instruction can be shown to be signed without showing the rest. A signer that only one
// instruction names signs that one alone, as it may have done long before the envelope was made.
//
// Each leaf has a secret salt. Without one, whoever is shown an instruction's path could guess at the instruction beside
// it, and test the guess against the path's first hash.
const (
	envelopeDomain = "tidewater envelope 2\x00"
	seedSize       = 16
)

func seedSizeFor(count int) int { return min(count-1, 1) * seedSize }

// A signing is a signer as a body names it.
type signing struct {
	signerName
	signedAt int64
}

func (s *Signature) signing() signing { return signing{s.signer(), s.SignedAt} }

func (s signing) signature() Signature {
	return Signature{Member: s.member, KeyVersion: s.keyVersion, SignedAt: s.signedAt}
}

// A consent is what one signer of an envelope signs.
type consent struct {
	signing
	// ownKey is the key that a petition carries. For other kinds it is nil, and the key is looked up.
	ownKey *Key
	// count is how many instructions name the signer. If that is one, subject is its terms and expiry. Otherwise it is
	// the root of their tree.
	count   int
	subject []byte
	// ref and checked are a cosigner's own in the first of those instructions.
	ref     string
	checked uint64
}

func (c *consent) appendMessage(b []byte, chainID [32]byte) []byte {
	domain, signer := envelopeDomain, c.signature()
	if c.count == 1 {
		domain, signer.Ref, signer.Checked = signingDomain, c.ref, c.checked
	}
	return signer.appendMessage(b, domain, chainID, c.subject)
}

// signers collects an envelope's consents, in the order in which its instructions first name their signers.
type signers struct {
	consents []consent
	// cosigners has the index in consents of all but the sender.
	cosigners map[signing]int
	cosigned  []cosigned
}

// cosigned says that the instruction with an index names a cosigner.
type cosigned struct{ index, signer int32 }

func newSigners(instructions int) signers {
	return signers{consents: make([]consent, 0, min(1+instructions, 8))}
}

// add takes the next instruction, which is valid by itself.
func (s *signers) add(index int, in *Instruction, body []byte) error {
	if err := s.check(in); err != nil {
		return err
	}
	for i := range in.Signatures {
		signer, known := 0, index > 0
		if i > 0 {
			signer, known = s.addCosigner(index, in.Signatures[i].signing())
		}
		if !known {
			first := &in.Signatures[i]
			s.consents = append(s.consents, consent{signing: first.signing(), ownKey: in.ownKey(), subject: in.signedIn(body), ref: first.Ref, checked: first.Checked})
		}
		s.consents[signer].count++
	}
	return nil
}

// check returns an error unless an instruction may follow those that have been added.
func (s *signers) check(in *Instruction) error {
	switch {
	case in.Kind.IsUnsigned():
		return invalid("kind", "only the ledger writes a %v", in.Kind)
	case len(s.consents) == 0:
		return nil
	case in.Kind == Petition || s.consents[0].ownKey != nil:
		return invalid("kind", "a %v is sent alone", Petition)
	case in.Signatures[0].signing() != s.consents[0].signing:
		return invalid("signatures", "the first signer, its key and its time must be the same throughout an envelope")
	}
	return nil
}

func (s *signers) addCosigner(index int, name signing) (signer int, known bool) {
	if signer, known = s.cosigners[name]; !known {
		if s.cosigners == nil {
			s.cosigners = map[signing]int{}
		}
		signer, s.cosigners[name] = len(s.consents), len(s.consents)
	}
	s.cosigned = append(s.cosigned, cosigned{int32(index), int32(signer)})
	return signer, known
}

// finish gives each signer that several instructions name its root, and returns all the consents.
func (s *signers) finish(seed []byte, bodies [][]byte) []consent {
	if len(bodies) == 1 {
		return s.consents
	}
	room := workspaces.Get().(*workspace)
	defer workspaces.Put(room)
	roots, trees := make([]merkle.Hash, len(s.consents)), s.leaves(room, seed, bodies)
	merkle.Reduce(trees)
	for signer := range s.consents {
		if c := &s.consents[signer]; c.count > 1 {
			roots[signer] = trees[signer][0]
			c.subject = roots[signer][:]
		}
	}
	return s.consents
}

// A workspace is the memory for one envelope's trees.
type workspace struct {
	trees  [][]merkle.Hash
	leaves []merkle.Hash
	salts  []Salt
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func resize[T any](list *[]T, length int) []T {
	*list = slices.Grow((*list)[:0], length)[:length]
	return *list
}

// leaves returns the leaves of each signer's tree.
func (s *signers) leaves(w *workspace, seed []byte, bodies [][]byte) [][]merkle.Hash {
	bySigner, room := resize(&w.trees, len(s.consents)), resize(&w.leaves, len(bodies)+len(s.cosigned))
	for signer, c := range s.consents {
		bySigner[signer], room = room[:0:c.count], room[c.count:]
	}
	salts, q := resize(&w.salts, len(bodies)), hashqueue.New()
	NewSalts([seedSize]byte(seed)).Fill(salts, 0)
	bySigner[0] = bySigner[0][:len(bodies)]
	for index, body := range bodies {
		appendEnvelopeLeaf(merkle.QueueLeaf(q, &bySigner[0][index], saltSize+len(body))[:0], salts[index], body)
	}
	q.Close()
	for _, c := range s.cosigned {
		bySigner[c.signer] = append(bySigner[c.signer], bySigner[0][c.index])
	}
	return bySigner
}

func envelopeLeaf(salt Salt, body []byte) merkle.Hash {
	return merkle.Leaf(appendEnvelopeLeaf(make([]byte, 0, 192), salt, body))
}

func appendEnvelopeLeaf(b []byte, salt Salt, body []byte) []byte {
	return append(append(b, salt[:]...), body...)
}

// Salts makes the salts of a tree's leaves from one secret seed. No salt tells anything of another. It is not safe for
// concurrent use.
type Salts struct {
	cipher cipher.Block
	one    [1]Salt
}

// NewSalts returns the salts that a seed stands for.
func NewSalts(seed [seedSize]byte) *Salts {
	block, _ := aes.NewCipher(seed[:]) // Can't fail: the key has the right size.
	return &Salts{cipher: block}
}

// Of returns the salt of the leaf with an index.
func (s *Salts) Of(index int) Salt {
	s.Fill(s.one[:], index)
	return s.one[0]
}

// Fill is Of for the leaves from an index on, in a third of the time.
func (s *Salts) Fill(salts []Salt, first int) {
	clear(salts)
	for i := range salts {
		binary.BigEndian.PutUint64(salts[i][8:], uint64(first+i))
	}
	for i := range salts { // To read a block that has only just been written in halves would stall the processor.
		s.cipher.Encrypt(salts[i][:], salts[i][:])
	}
}
