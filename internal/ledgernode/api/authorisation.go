package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// errNotShown is the answer both when a ref is unused and when the caller is no party to the instruction that used it.
// So a caller can't find out which refs other members have used.
var errNotShown = errors.New("ref: this node holds no final instruction under it that you are a party to; if it is old, ask one that keeps the archive")

// gapOrNotShown keeps a failure to read from passing for a denial.
func gapOrNotShown(err error) error {
	if store.IsGap(err) {
		return err
	}
	return errNotShown
}

func errIndexing() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("this node is still fetching or indexing its blocks, or its bucket fails, so it can't tell yet; ask again later, or ask another"))
}

// GetAuthorisation implements the schema.
func (s *Server) GetAuthorisation(ctx context.Context, request *v1.GetAuthorisationRequest) (*v1.GetAuthorisationResponse, error) {
	// This call reads a whole block, so it waits in the same queue as the listings.
	token, release, err := s.callerInTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	lagged := s.backend.Ledger.WantAllRefs() || s.backend.Ledger.MayMissLeaves()
	of := name{request.Sender, request.Ref}
	proof, err := s.authorisationFor(token, of)
	if err != nil && !lagged && s.backend.Ledger.HasOffloaded() { // That search has passed over any failure of the bucket.
		if err = s.backend.Ledger.FetchFromBucket(token.Member, of.keyed()); err == nil {
			proof, err = s.authorisationFor(token, of)
		}
	}
	if err != nil && (lagged || store.IsGap(err) || s.backend.Ledger.MayMissLeaves()) {
		err = errIndexing()
	} else if errors.Is(err, replica.ErrApprovalsUnknown) || errors.Is(err, replica.ErrUnsigned) && s.backend.Ledger.IsArchive() {
		err = connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w; ask again later, or ask another that keeps the archive", err))
	} else if err != nil {
		err = connect.NewError(connect.CodeNotFound, err)
	}
	if err := cmp.Or(s.authorise(token), err, hold(ctx, len(proof))); err != nil { // The key may have been replaced during the wait.
		return nil, err
	}
	return &v1.GetAuthorisationResponse{Authorisation: proof}, nil
}

func (s *Server) authorisationFor(token access.Token, of name) ([]byte, error) {
	ledger := s.backend.Ledger
	view, _ := s.viewOf(token)
	mayRead := func(in *instruction.Instruction) bool { return in.Concerns(token.Member) && view.Shows(in) }
	use := ledger.FindUse(of.keyed())
	if use.Height == 0 {
		return s.inheritedAuthorisation(token.Member, mayRead, of, nil)
	}
	latest, in, err := s.receiptAt(use.Place, token.Member)
	if err != nil || !mayRead(&in) {
		return nil, gapOrNotShown(err)
	}
	proof, err := s.proveSigners(latest, &in, token.Member)
	if errors.Is(err, store.ErrNotFound) && s.backend.Network.Genesis.Predecessor != nil {
		return s.inheritedAuthorisation(token.Member, mayRead, of, latest)
	} else if err != nil {
		return nil, err
	}
	approvals, err := s.proveApprovals(&in, use.Height, token.Member)
	return receipt.AppendApprovals(proof, approvals), err
}

// proveApprovals proves all of an instruction's approvals, or fails. newest is the height of its newest leaf.
func (s *Server) proveApprovals(of *instruction.Instruction, newest, caller uint64) (proofs [][]byte, _ error) {
	places, err := s.backend.Ledger.Approvals(of, newest)
	if err != nil {
		return nil, err
	} else if len(places) > receipt.MaxApprovals {
		return nil, fmt.Errorf("the instruction has had %d approvals, and an authorisation holds at most %d; ask for each approval by its own ref", len(places), receipt.MaxApprovals)
	}
	for _, place := range places {
		proof, approval, err := s.receiptAt(place, caller)
		if err != nil {
			return nil, replica.ErrApprovalsUnknown
		}
		if proof, err = s.proveSigners(proof, &approval, caller); err != nil {
			return nil, err
		}
		proofs = append(proofs, proof)
	}
	return proofs, nil
}

// proveSigners makes an authorisation from an instruction's receipt.
func (s *Server) proveSigners(latest []byte, in *instruction.Instruction, caller uint64) ([]byte, error) {
	ledger := s.backend.Ledger
	signatures, err := ledger.Signatures(in)
	if err != nil {
		return nil, fmt.Errorf("this node doesn't have the instruction's signatures; ask one that keeps the archive (%w)", err)
	}
	keyReceipts := make([][]byte, len(in.Signatures))
	for i, signer := range in.Signatures {
		place, brought, err := ledger.FindKey(signer.Member, signer.KeyVersion)
		if brought {
			keyReceipts[i], _, err = s.receiptAt(place, caller)
		}
		if store.IsGap(err) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("this node no longer has the block that brought in member %d's key; ask one that keeps the archive", signer.Member)
		}
	}
	return receipt.JoinAuthorisation(latest, signatures, keyReceipts), nil
}

// receiptAt returns a leaf's receipt, and its instruction. If the block's table has retired, the caller's history proves the leaf
// anew, if it has it. Another member's history would tell the caller how much that member does.
func (s *Server) receiptAt(place replica.Place, caller uint64) ([]byte, instruction.Instruction, error) {
	outcomes, err := s.backend.Ledger.Excerpt(place.Height, place.Index)
	if err != nil {
		return nil, instruction.Instruction{}, err
	}
	body, _ := outcomes.Leaf(place.Index)
	in, err := instruction.DecodeBody(body)
	if ledger := s.backend.Ledger; err == nil && in.Concerns(caller) && outcomes.Final.Electorate.Epoch() < ledger.Final().Electorate.Epoch() {
		if page, head, err := ledger.ProveByHistory(caller, place.Height, outcomes.AppendLeaf(nil, place.Index)); err == nil {
			return receipt.JoinByHistory(head.Finality.Append(nil), page), in, nil
		}
	}
	return receipt.Join(outcomes.Final.Finality.Append(nil), inclusion(outcomes, place.Index)), in, err
}

// inheritedAuthorisation is for an instruction that was signed before a migration. latest is its newest receipt if it has
// had an outcome since, and otherwise nil.
func (s *Server) inheritedAuthorisation(caller uint64, mayRead func(*instruction.Instruction) bool, of name, latest []byte) ([]byte, error) {
	use, err := s.backend.Ledger.FindInherited(of.keyed())
	if err != nil || !mayRead(&use.Instruction) {
		return nil, gapOrNotShown(err)
	}
	if latest == nil {
		page, head, err := s.backend.Ledger.ProveByHistory(caller, use.Height, use.Leaf)
		if err != nil || head.Finality == nil {
			return nil, gapOrNotShown(err)
		}
		latest = receipt.JoinByHistory(head.Finality.Append(nil), page)
	}
	if proof := receipt.JoinInheritedAuthorisation(latest, &use.Instruction, use.Batches); proof != nil {
		return proof, nil
	}
	return nil, errNotShown
}
