package chain

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Network is a chain as one of its electorates sees it: who votes, with what weight and keys, and who does what. A
// method that is given a statement, or a vote or certificate for one, switches to the electorate that the statement
// names. So any of a chain's Networks can check any of the chain's proofs. It is safe for concurrent use.
type Network struct {
	ID      Hash
	Genesis *genesis.File
	// Origin is the block before the first, of height 0 unless the chain continues another. Its parent is the chain's ID.
	Origin FinalBlock
	// Directory knows the chain's other electorates. If it is nil, no other electorate is known.
	Directory Directory

	Electorate Electorate
	// Epoch is the ID of the electorate's epoch, or of the newer of its two.
	Epoch Hash
	// Version and Parameters are those of the older epoch, if there are two.
	Version    uint32
	Parameters genesis.Parameters
	Table      *stake.Table
	Keys       Keys

	// old and next are the two epochs of a joint electorate. Otherwise both are the electorate's one epoch.
	old, next *Membership
	*schedule
	// signed, if not nil, says by their encodings which certificates have sound signatures: see Remembering.
	signed map[string]bool
	// putOff, if not nil, gathers the signatures that VerifyTogether has yet to check.
	putOff *[]putOffClaim
}

// NewNetwork returns the network of a genesis file. That network knows no later table: for those, use epoch.NewHistory.
// It trusts the file's proofs of possession: see genesis.File.VerifyProofs. The keys may be nil if no vote is to be
// verified.
func NewNetwork(file *genesis.File, keys Keys) (*Network, error) {
	if err := file.Validate(); err != nil {
		return nil, err
	}
	table, err := file.Table()
	if err != nil {
		return nil, err
	}
	network := &Network{ID: file.ChainID(), Genesis: file}
	height, began := file.Origin()
	network.Origin.Block = &Block{Header: Header{Height: height, Parent: network.ID, Time: began, Contents: ContentsHash(nil)}}
	first := &Membership{ID: network.ID, Version: file.Version.Number(), Parameters: file.Parameters, Table: table, VoteKeys: voteKeysOf(file)}
	return network.seat(Alone(0), first, first, table, keys), nil
}

func voteKeysOf(file *genesis.File) []*bls.PublicKey {
	keys := make([]*bls.PublicKey, len(file.Validators))
	for i := range file.Validators {
		keys[i] = &file.Validators[i].VoteKey
	}
	return keys
}

// LongestGap is that of the network's parameters, in its version.
func (n *Network) LongestGap() time.Duration { return n.Parameters.LongestGap(n.Version) }

// IsPaced reports whether blocks may be short, with a gap that varies.
func (n *Network) IsPaced() bool { return n.LongestGap() > n.Parameters.BlockInterval.Duration() }

// MayBePaced is IsPaced for either epoch of a joint electorate.
func (n *Network) MayBePaced() bool {
	return n.IsPaced() || n.next.Parameters.LongestGap(n.next.Version) > n.next.Parameters.BlockInterval.Duration()
}

// VoteMessage returns the bytes that a vote signs. They include the epoch's ID, which commits to that epoch's table and
// to every earlier table. So two validators' votes add up only if the validators agree on which table the electorate's
// number stands for.
func VoteMessage(chain, epoch Hash, statement Statement) []byte {
	out := append(make([]byte, 0, 136), "tidewater/vote"...)
	return statement.Append(append(append(out, chain[:]...), epoch[:]...))
}

// Message returns the bytes that a vote for the statement signs. If its electorate is unknown,
// they are bytes that no honest validator signs.
func (n *Network) Message(statement Statement) []byte {
	own, err := n.For(statement.Electorate)
	if err != nil {
		return VoteMessage(n.ID, Hash{}, statement)
	}
	return VoteMessage(n.ID, own.Epoch, statement)
}

// VerifyVote checks one vote's signature.
func (n *Network) VerifyVote(vote Vote) bool {
	own, err := n.For(vote.Electorate)
	return err == nil && own.Table.Has(vote.Signer) && n.verifySignature(own, vote.Signer, own.Message(vote.Statement), vote.Signature)
}

// VerifyVotes reports whether some votes are all true, with one pairing for each electorate.
func (n *Network) VerifyVotes(votes ...Vote) bool {
	err := n.VerifyTogether(func(n *Network) error {
		if slices.ContainsFunc(votes, func(vote Vote) bool { return !n.VerifyVote(vote) }) {
			return errors.New("a malformed vote")
		}
		return nil
	})
	return err == nil
}

// isBySeats reports whether the votes for a statement are weighed by the seats of a drawn committee.
//
// A quorum of stake is not always one of seats: a validator with 33.33% has 100 of 300 in nearly every draw. Without it,
// each height would end in an empty emergency block. So the whole table is the committee of the next block of transfers,
// whose parent is the closing block, with the emergency block's iteration.
func (n *Network) isBySeats(statement Statement) bool {
	return statement.Kind == Validate && !(n.IsEmergency(statement.ParentIteration) && rule.WholeTableValidatesAfterEmergency.HoldsIn(n.Version))
}

// Scale returns what weighs the votes for a statement: a committee's seats, or stake. In an unknown electorate, every
// vote weighs nothing.
func (n *Network) Scale(statement Statement) stake.Scale {
	n, err := n.For(statement.Electorate)
	switch {
	case err != nil:
		return new(stake.Committee)
	case n.isBySeats(statement):
		return n.Committee(statement.Height, statement.Iteration)
	}
	return n.Table
}

// IsOnCommittee reports whether a validator's vote counts towards validating a candidate.
func (n *Network) IsOnCommittee(validator stake.Index, candidate Statement) bool {
	return n.Scale(candidate.As(Validate)).WeightOf(validator) != stake.Weight{}
}

// Threshold returns the weight of votes, on the statement's Scale, that a certificate of the statement needs.
func (n *Network) Threshold(statement Statement) stake.Weight {
	n, err := n.For(statement.Electorate)
	switch {
	case err != nil:
		return stake.Both(math.MaxUint64)
	case n.isBySeats(statement):
		return stake.Both(stake.Quorum(uint64(n.Parameters.CommitteeSeats)))
	case statement.Kind.NeedsLedger():
		return n.ledgerShare
	case statement.Kind == Ready && n.next.Version != n.old.Version:
		return n.Table.Threshold(func(total uint64) uint64 { return total - Slack(total) })
	case statement.Kind == Ready && n.next.Upgrade:
		old, next := n.Table.Columns()
		return stake.Weight{Old: stake.Quorum(old.Total()), New: stake.Percent(next.Total(), UpgradePercent)}
	}
	return n.Table.Threshold(stake.Quorum)
}

// proofThreshold is Threshold for the certificates in a proof of finality, where Execute needs only CheckStakePercent.
// The proof's seal has an honest signer, which asked for the full threshold. So whoever checks a receipt need not work
// out who the relays are.
func (n *Network) proofThreshold(statement Statement) stake.Weight {
	if statement.Kind != Execute {
		return n.Threshold(statement)
	}
	return n.Table.Threshold(func(total uint64) uint64 { return stake.Percent(total, n.Parameters.CheckPercent(n.Version)) })
}

// Certifies reports whether the signers' votes are enough for a certificate of the statement.
func (n *Network) Certifies(statement Statement, signers stake.Set) bool {
	return stake.Weigh(n.Scale(statement), signers).Reaches(n.Threshold(statement))
}

// Votable reports whether an honest validator could ever vote for the statement.
func (n *Network) Votable(statement Statement) bool {
	switch statement.Kind {
	case Request:
		return statement == RequestFor(statement.Electorate, statement.Height, statement.Iteration) && n.IsEmergency(statement.Iteration)
	case Validate:
		return !n.IsEmergency(statement.Iteration)
	case Execute:
		return IsClosing(statement.Height)
	case Check:
		return !IsClosing(statement.Height)
	case Ready:
		return statement == ReadyFor(statement.Electorate.Epoch(), statement.Block, statement.Height)
	case Timely:
		return !IsClosing(statement.Height)
	default:
		return statement.Kind.ShowsRatified()
	}
}

// RequestFor returns the request for the emergency block of that iteration.
func RequestFor(electorate Electorate, height uint64, iteration uint32) Statement {
	return Statement{Kind: Request, Electorate: electorate, Height: height, Iteration: iteration}
}

// VerifyCertificate checks that a quorum signed the certificate's statement, and that their table was in force at the
// statement's height. Neither ErrUnknownElectorate nor ErrOutOfTerm shows that whoever sent the certificate is at
// fault.
func (n *Network) VerifyCertificate(certificate *Certificate) error {
	if certificate.Kind.ShowsRatified() && n.GivesUp(certificate.Statement) {
		return fmt.Errorf("the block of height %d: %w", certificate.Height, ErrGivenUp)
	}
	return n.verifyCertificate(certificate, (*Network).Threshold)
}

// Remembering returns a copy that verifies each certificate's signature only once. It is for one goroutine at a time and
// one short task, such as the proofs of neighbouring blocks, which share certificates.
func (n *Network) Remembering() *Network {
	remembering := *n
	remembering.signed = map[string]bool{}
	return &remembering
}

func (n *Network) verifyCertificate(certificate *Certificate, threshold func(*Network, Statement) stake.Weight) error {
	if certificate.isUnsigned() {
		return n.verifyUnsigned(certificate)
	}
	if err := n.verifyTerm(certificate.Electorate, certificate.Height, 0); err != nil {
		return err
	}
	own, err := n.For(certificate.Electorate)
	if err != nil {
		return err
	}
	if !own.Votable(certificate.Statement) || !certificate.Signers.Within(own.Table.Len()) || certificate.Kind == Ready && certificate.Block != own.Epoch {
		return fmt.Errorf("the %s certificate is malformed", certificate.Kind)
	}
	if !stake.Weigh(own.Scale(certificate.Statement), certificate.Signers).Reaches(threshold(own, certificate.Statement)) {
		return fmt.Errorf("the %s certificate is short of a quorum", certificate.Kind)
	}
	if !n.verifySignersOnce(certificate) {
		return fmt.Errorf("the %s certificate has a wrong signature, or is from another chain", certificate.Kind)
	}
	return nil
}

// VerifyTogether runs verify on a copy of the network that puts off the signatures of certificates, and then checks
// them together, which is cheaper. So verify must act on nothing, and must not keep the copy.
func (n *Network) VerifyTogether(verify func(*Network) error) error {
	var all []putOffClaim
	copied := *n
	copied.putOff = &all
	if err := verify(&copied); err != nil {
		return err
	}
	for len(all) > 0 {
		electorate := all[0].electorate
		var claims []bls.Claim
		for ; len(all) > 0 && all[0].electorate == electorate; all = all[1:] {
			claims = append(claims, all[0].Claim)
		}
		if own, err := n.For(electorate); err != nil || !own.Keys.VerifySums(claims) {
			return errors.New("a certificate has a wrong signature, or is from another chain")
		}
	}
	return nil
}

type putOffClaim struct {
	bls.Claim
	electorate Electorate
}

// verifySignature checks one signer's signature by an electorate's keys, or leaves that to VerifyTogether.
func (n *Network) verifySignature(own *Network, signer stake.Index, message []byte, signature bls.Signature) bool {
	signers, signatures := []uint32{uint32(signer)}, []bls.Signature{signature}
	if n.putOff != nil {
		if sum, isPoint := own.Keys.Add(signatures); isPoint {
			*n.putOff = append(*n.putOff, putOffClaim{bls.Claim{Signers: signers, Message: message, Sum: sum}, own.Electorate})
			return true
		}
	}
	return own.Keys.VerifyEach(signers, message, signatures)
}

func (n *Network) verifySignersOnce(certificate *Certificate) bool {
	if n.putOff != nil {
		*n.putOff = append(*n.putOff, putOffClaim{n.claimOf(certificate), certificate.Electorate})
		return true
	}
	if n.signed == nil {
		return n.VerifySigners(certificate)
	}
	encoded := string(certificate.Append(nil))
	n.signed[encoded] = n.signed[encoded] || n.VerifySigners(certificate)
	return n.signed[encoded]
}

// VerifySigners reports whether the certificate's signers signed it, however few they are.
func (n *Network) VerifySigners(certificate *Certificate) bool {
	n, err := n.For(certificate.Electorate)
	if err != nil {
		return false
	}
	claim := n.claimOf(certificate)
	return n.Keys.VerifySum(claim.Signers, claim.Message, claim.Sum)
}

func (n *Network) claimOf(certificate *Certificate) bls.Claim {
	signers := make([]uint32, 0, certificate.Signers.Len())
	for signer := range certificate.Signers.All() {
		signers = append(signers, uint32(signer))
	}
	return bls.Claim{Signers: signers, Message: n.Message(certificate.Statement), Sum: certificate.Sum}
}

// ValidationFor returns the statement that the block's validation must certify: see Block.
func (n *Network) ValidationFor(header *Header) Statement {
	switch {
	case IsClosing(header.Height) && header.Contents == ContentsHash(nil):
		return header.Statement(Execute)
	case n.IsEmergency(header.Iteration):
		return RequestFor(header.Electorate, header.Height, header.Iteration)
	}
	return header.Statement(Validate)
}

// VerifyValidation checks the certificate that validates a block.
func (n *Network) VerifyValidation(header *Header, validation *Certificate) error {
	return n.verifyValidation(header, validation, (*Network).Threshold)
}

func (n *Network) verifyValidation(header *Header, validation *Certificate, threshold func(*Network, Statement) stake.Weight) error {
	if validation == nil || validation.Statement != n.ValidationFor(header) {
		return errors.New("the certificate that validates the block is missing or is of another")
	}
	if validation.Kind == Request && header.Contents != ContentsHash(nil) {
		return errors.New("an emergency block must be empty")
	}
	return n.verifyCertificate(validation, threshold)
}

// VerifyCheck checks that enough ledger nodes have vouched for a block. A closing block needs no Check certificate,
// since ledger nodes have signed its validation.
func (n *Network) VerifyCheck(block *Block) error {
	switch {
	case IsClosing(block.Height) && block.Check == nil:
		return nil
	case block.Check == nil || block.Check.Statement != block.Statement(Check):
		return errors.New("the certificate of the ledger nodes is missing or is of another block")
	}
	return n.VerifyCertificate(block.Check)
}

// CanVouch reports whether these relays have the stake for a Check certificate.
func (n *Network) CanVouch(relays stake.Set) bool {
	return stake.Weigh(n.Table, relays).Reaches(n.Threshold(Statement{Kind: Check, Electorate: n.Electorate}))
}
