package receipt

import (
	"crypto/sha256"
	"math"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// This file has the changingChain's last steps: the statements and authorisations that a thief could make with the
// keys of the genesis's table, which retired at height 10. It can sign any block before that, with any results.

// prove returns the finality proof of a block with these results.
func (s *changingChain) prove(electorate chain.Electorate, height uint64, results chain.Results) []byte {
	header := s.Header(electorate, height)
	header.Contents = chain.Hash{1}
	child := (&chain.Block{Header: header}).Closing(results)
	proof := chain.Finality{Headers: []chain.Header{header, child}, Validation: s.Certify(s.ValidationFor(&header)), Seal: s.Certify(child.Statement(chain.Seal))}
	return proof.Append(nil)
}

// statement returns the file of a member's positions at a checkpoint, as the retired table's block of that height proves them.
func (s *changingChain) statement(blockHeight, height, time uint64, positions ...Position) string {
	leaf := portfolio.Leaf{Height: height, Time: time, Member: 2, List: sha256.Sum256(encodeList(positions))}
	state := history.State{Rest: chain.Hash{7}, Holdings: leaf.Hash()}
	finality := s.prove(0, blockHeight, chain.Results{State: state.Hash()})
	statement := Statement{s.ID, leaf.Member, height, time, positions, 0, AppendStatementProof(nil, finality, state, leaf, 0, 1, nil), nil, false, nil}
	return string(must.Get(statement.MarshalJSON()))
}

func (s *changingChain) statements() {
	add := func(name string, want verdict, file string) {
		s.steps = append(s.steps, sharedStep{Name: name, Verdict: want, Statement: file})
	}
	time, cash := s.Header(0, 7).Time, Position{"a", "USD", 500}
	good := s.statement(7, 6, time, cash, Position{"a", "XS0000000017", 1})
	add("a statement from within its table's term", accepted, good)
	add("a statement whose block is after its table retired", refused, s.statement(11, 6, time, cash))
	add("a statement of a later height than its block", refused, s.statement(7, 8, time, cash))
	add("a statement of a later time than its block", refused, s.statement(7, 6, time+1, cash))
	add("a statement of a position in no account", refused, s.statement(7, 6, time, Position{"", "USD", 500}))
	add("a statement of an account with a newline", refused, s.statement(7, 6, time, Position{"a\nb", "USD", 500}))
	add("a statement of an ISIN with a wrong check digit", refused, s.statement(7, 6, time, Position{"a", "XS0000000018", 500}))
	add("a statement of more than a position can hold", refused, s.statement(7, 6, time, Position{"a", "USD", 1 << 63}))
	add("a statement of a position of nothing", refused, s.statement(7, 6, time, Position{"a", "USD", 0}))
	for _, edit := range [][3]string{
		{"another quantity", `"500"`, `"501"`},
		{"another member", `"member":"2"`, `"member":"3"`},
		{"a position missing", `{"account":"a","asset":"USD","quantity":"500"},`, ``},
		{"a note", `"asset"`, `"note":"pledged","asset"`},
		{"a name twice", `"quantity"`, `"quantity":"9","quantity"`},
		{"a name twice, once in capitals", `"quantity"`, `"quantity":"9","QUANTITY"`},
	} {
		add("a statement's file with "+edit[0], refused, strings.Replace(good, edit[1], edit[2], 1))
	}
}

// ended returns the receipt of a block's only instruction, and that instruction's signature.
func (s *changingChain) ended(electorate chain.Electorate, height uint64, outcome instruction.Outcome, in instruction.Instruction, signer instruction.Signer) (receipt, signature []byte) {
	in.Ref, in.Expiry = "r", 1_900_000_000_000
	in.Sign(s.ID, signer)
	leaf := instruction.AppendLeaf(nil, in.AppendBody(nil), outcome, instruction.Salt{})
	return Join(s.prove(electorate, height, chain.Results{Outcomes: merkle.Leaf(leaf)}), AppendInclusion(nil, leaf, 0, 1, nil)), in.Signatures[0].Bytes[:]
}

// keyReceipt is of a settled instruction in a block of the retired table.
func (s *changingChain) keyReceipt(in instruction.Instruction, version uint64) []byte {
	receipt, _ := s.ended(0, 7, instruction.Settled, in, thief(in.By, version))
	return receipt
}

// thief signs in the name of a member, with a key of its own.
func thief(member, version uint64) instruction.Signer {
	signer := ledgertest.Signer(666, 0)
	signer.Member, signer.KeyVersion = member, version
	return signer
}

var thiefsKey = ledgertest.Key(666, 0)

// authorisation is of a payment at height 33, which the table in force made final.
func (s *changingChain) authorisation(name string, want verdict, signer instruction.Signer, keyReceipts ...[]byte) {
	pay := instruction.Instruction{Kind: instruction.Pay, From: instruction.Account{Member: signer.Member, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"}, Currency: "USD", Amount: 5}
	receipt, signature := s.ended(chain.Alone(4), 33, instruction.Settled, pay, signer)
	s.steps = append(s.steps, sharedStep{Name: "an authorisation " + name, Verdict: want, Authorisation: JoinAuthorisation(receipt, signature, keyReceipts)})
}

// envelopeAuthorisations are of a payment that was the third of five that a founder signed together.
func (s *changingChain) envelopeAuthorisations() {
	drafts := make([]instruction.Draft, 5)
	for i := range drafts {
		drafts[i].Signers = []instruction.Signer{ledgertest.Signer(1, 0)}
		drafts[i].Instruction = &instruction.Instruction{Kind: instruction.Pay, Ref: "r", Expiry: 1_900_000_000_000, Currency: "USD", Amount: uint64(1 + i),
			From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"}}
	}
	envelope := must.Get(must.Get(instruction.Seal(s.ID, strings.NewReader("sixteen bytes..."), drafts...)).Open(nil))
	receipt, _ := s.ended(chain.Alone(4), 33, instruction.Settled, *drafts[2].Instruction, ledgertest.Signer(1, 0))
	_, own := instruction.Split(new(envelope.Extract(2)).Encode())
	_, neighbours := instruction.Split(new(envelope.Extract(3)).Encode())
	add := func(name string, want verdict, signatures []byte) {
		s.steps = append(s.steps, sharedStep{Name: "an authorisation " + name, Verdict: want, Authorisation: JoinAuthorisation(receipt, signatures, [][]byte{nil})})
	}
	add("that was signed in an envelope", accepted, own)
	add("with the path of another of its envelope", refused, neighbours)
	add("with its envelope's signature and no path", refused, own[:64])
}

func (s *changingChain) foundersKeys() {
	s.envelopeAuthorisations()
	s.authorisation("by a founder", accepted, ledgertest.Signer(1, 0), nil)
	s.authorisation("with no place for its key receipt", refused, ledgertest.Signer(1, 0))
	s.authorisation("with another key's signature", refused, thief(1, 0), nil)
	later := ledgertest.Signer(1, 0)
	later.KeyVersion = 1
	s.authorisation("in which a founder's first key stands in for its second", refused, later, nil)
	s.authorisation("in which an admission replaces a founder's key", refused, thief(1, 0),
		s.keyReceipt(instruction.Instruction{Kind: instruction.Admit, By: 0, Subject: 1, Key: thiefsKey}, 0))
	for whose, member := range []uint64{1, 9} {
		s.authorisation("in which the version after the highest is a "+[]string{"founder's", "newcomer's"}[whose]+" first", refused, thief(member, 0),
			s.keyReceipt(instruction.Instruction{Kind: instruction.ReplaceKey, By: member, Key: thiefsKey}, math.MaxUint64))
	}
}

func (s *changingChain) laterKeys() {
	admit := instruction.Instruction{Kind: instruction.Admit, By: 0, Subject: 9, Key: thiefsKey}
	replace := instruction.Instruction{Kind: instruction.ReplaceKey, By: 1, Key: thiefsKey}
	restore := instruction.Instruction{Kind: instruction.RestoreKey, By: 0, Subject: 1, Key: thiefsKey, Governance: instruction.Governance{Version: 2}}
	s.authorisation("by a member that was admitted", accepted, thief(9, 0), s.keyReceipt(admit, 0))
	s.authorisation("with another member's admission", refused, thief(8, 0), s.keyReceipt(admit, 0))
	s.authorisation("with an admission for a later key", refused, thief(9, 1), s.keyReceipt(admit, 0))
	s.authorisation("with a key that replaced another", accepted, thief(1, 1), s.keyReceipt(replace, 0))
	s.authorisation("with the replacement of another version", refused, thief(1, 2), s.keyReceipt(replace, 0))
	s.authorisation("with another member's replacement", refused, thief(3, 1), s.keyReceipt(replace, 0))
	s.authorisation("with a key that was restored", accepted, thief(1, 2), s.keyReceipt(restore, 0))
	s.authorisation("with the restoration of another version", refused, thief(1, 1), s.keyReceipt(restore, 0))
	expired, _ := s.ended(0, 7, instruction.Expired, replace, ledgertest.Signer(1, 0))
	s.authorisation("with a replacement that did not settle", refused, thief(1, 1), expired)
	late, _ := s.ended(chain.Alone(4), 35, instruction.Settled, replace, ledgertest.Signer(1, 0))
	s.authorisation("with a key that came in after the instruction's outcome", refused, thief(1, 1), late)
}
