package client

import (
	"context"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Books returns the signer's positions and open instructions as the chain took them early on some day, proven under the
// newest stake table. They are the newest that some node has from a block no higher than maxHeight, and dated before a
// time in Unix milliseconds. The opening books are before any time. It fails with ErrPruned if no node in reach has any.
func (c *Client) Books(ctx context.Context, signer instruction.Signer, maxHeight, before uint64) (books *receipt.Books, _ error) {
	b := &booksReader{sources{client: c}, signer, maxHeight, before}
	err := b.read(ctx, func(n *Connection) (_ bool, err error) {
		books, err = b.readFrom(ctx, n)
		return err == nil, err
	})
	return books, err
}

type booksReader struct {
	sources
	signer            instruction.Signer
	maxHeight, before uint64
}

func (b *booksReader) readFrom(ctx context.Context, n *Connection) (*receipt.Books, error) {
	first, err := b.page(ctx, n, &v1.GetBooksRequest{MaxHeight: &b.maxHeight, BeforeMs: &b.before})
	if err != nil {
		return nil, err
	}
	proof, err := proven(ctx, n, func(finality []byte) (*receipt.BooksProof, error) {
		return b.client.receipts.VerifyBooks(finality, first.Proof)
	}, first.Finality)
	if err != nil {
		return nil, err
	}
	if err := b.client.checkHead(proof.Head); err != nil {
		return nil, err
	}
	contents := first.Contents
	for page := first; uint64(len(contents)) < proof.Size; contents = append(contents, page.Contents...) {
		if len(page.Contents) < leastPageBytes {
			return nil, fmt.Errorf("%s sends too little at a time", n.name())
		}
		if page, err = b.page(ctx, n, &v1.GetBooksRequest{MaxHeight: &first.Height, Offset: uint64(len(contents))}); err != nil {
			return nil, err
		}
	}
	books, err := proof.Open(contents)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForged, err)
	}
	if books.Member != b.signer.Member || books.Height > b.maxHeight || books.Height > 0 && books.Time >= b.before {
		return nil, fmt.Errorf("%w: the books are another member's, or newer than was asked for", ErrForged)
	}
	return books, nil
}

func (b *booksReader) page(ctx context.Context, n *Connection, request *v1.GetBooksRequest) (page *v1.GetBooksResponse, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, err := n.as(ctx, b.signer)
	if err == nil {
		err = b.inTime(0, cancel, func() (err error) { page, err = n.service().GetBooks(ctx, request); return err })
	}
	return page, err
}
