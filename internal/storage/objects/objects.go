// Package objects is the little that an archive needs of an object store. S3 is the real thing, and Memory is for tests.
package objects

import (
	"context"
	"errors"
)

// ErrNotFound means that the store answers, and has no such object.
var ErrNotFound = errors.New("no such object in the bucket")

// ErrInternal means that the store has answered with an error of its own, as it does for an object on a bad disk.
var ErrInternal = errors.New("the store has an internal error")

// A Store holds named objects, each written whole or not at all. It is safe for concurrent use.
type Store interface {
	// Put writes an object, in place of any of that name.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns size bytes of an object from an offset, or fewer if it ends sooner.
	Get(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// List returns, in order, the first few names that have a prefix and sort after another name.
	List(ctx context.Context, prefix, after string, limit int) ([]string, error)
	// Delete removes an object, if it is there.
	Delete(ctx context.Context, name string) error
}
