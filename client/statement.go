package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxListSize is the most bytes that the list of one member's positions can take. A node that sends more is lying.
const maxListSize = maxListedItems * (instruction.MaxPledgeIDLength + 18)

// firstAllowance is how many bytes of a node's list are kept, until the client knows that the true list is longer. It then
// reads the list again. Otherwise one liar could fill its memory at every query.
const firstAllowance = 8 << 20

var errOverAllowance = errors.New("the listing is longer than was allowed for")

var errNoStatementYet = errors.New("no block proves the positions at so late a height yet")

// Statement returns the signer's positions with their proof, at the newest height that has a proof. It waits until that
// height is atLeast or more. Only checkpoints have proofs, so the wait is up to one and a half checkpoint intervals. If
// atLeast is 0, the statement is at least as new as the block that Final gives.
func (c *Client) Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (_ *receipt.Statement, err error) {
	if atLeast == 0 {
		if atLeast, err = c.freshHeight(ctx); err != nil {
			return nil, err
		}
	}
	query := &statementQuery{signer: signer, atLeast: atLeast}
	query.allowance.Store(firstAllowance)
	return inTurn(ctx, c, statementTimeout, query.ask)
}

type statementQuery struct {
	signer  instruction.Signer
	atLeast uint64
	// allowance is how much of a node's list is kept. It grows when a longer list turns out to be true.
	allowance atomic.Int64
}

// A statementRead is what a node has sent. The list is cut short if it is over the allowance, but size and hash are of all of it.
type statementRead struct {
	proof, list []byte
	size        int
	hash        genesis.Hash
}

func (q *statementQuery) ask(ctx context.Context, n *Connection) (*receipt.Statement, error) {
	read, err := q.read(ctx, n, int(q.allowance.Load()))
	if err != nil {
		return nil, err
	}
	verifier := n.client.receipts
	if len(read.list) < read.size {
		member, err := proven(ctx, n, func(proof []byte) (uint64, error) { return verifier.ListedMember(proof, read.hash) }, read.proof)
		if err == nil && member == q.signer.Member {
			q.allowance.Store(max(q.allowance.Load(), 2*int64(read.size)))
		}
		return nil, errors.Join(errOverAllowance, err)
	}
	statement, err := proven(ctx, n, func(proof []byte) (*receipt.Statement, error) { return verifier.OpenStatement(proof, read.list) }, read.proof)
	if err == nil && (statement.Member != q.signer.Member || statement.Height < q.atLeast) {
		return nil, fmt.Errorf("%w: the statement is another member's, or older than was asked for", ErrForged)
	} else if newest := verifier.Epoch(); err == nil && statement.Epoch < newest { // As in checkHead. The next checkpoint has a newer proof.
		return nil, fmt.Errorf("the node's newest statement is of epoch %d, but the chain has reached epoch %d", statement.Epoch, newest)
	}
	return statement, err
}

func (q *statementQuery) read(ctx context.Context, n *Connection, allowance int) (read statementRead, _ error) {
	ctx, err := n.as(ctx, q.signer)
	if err != nil {
		return read, err
	}
	hash := sha256.New()
	for request := (&v1.GetStatementRequest{Height: q.atLeast}); read.size <= maxListSize; {
		forPage, cancel := context.WithTimeout(ctx, listingTimeout)
		page, err := n.service().GetStatement(forPage, request)
		cancel()
		if err != nil {
			return read, err
		}
		if page.Height == 0 {
			return read, errNoStatementYet
		}
		if request.Skip == 0 {
			read.proof = page.Proof
		}
		hash.Write(page.Positions)
		if read.size += len(page.Positions); read.size <= allowance {
			read.list = append(read.list, page.Positions...)
		}
		if page.NextSkip == 0 {
			hash.Sum(read.hash[:0])
			return read, nil
		}
		request = &v1.GetStatementRequest{Height: page.Height, Skip: page.NextSkip}
	}
	return read, fmt.Errorf("%w: the statement has no end", ErrForged)
}
