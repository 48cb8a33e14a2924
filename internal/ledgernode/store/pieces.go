package store

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

func (s *Store) piecePath(name string) string { return filepath.Join(s.folderPath(pieceFolder), name) }

// StagePiece keeps a piece of a checkpoint that is being fetched. It is not
// synced: what a power loss takes is fetched again.
func (s *Store) StagePiece(hash chain.Hash, data []byte) error {
	if err := s.Err(); err != nil {
		return err
	}
	file, err := s.fs.Create(s.piecePath(hex.EncodeToString(hash[:])))
	if err != nil {
		return s.fail(err)
	}
	_, err = file.Write(record.Append(nil, kindPiece, data))
	return s.fail(errors.Join(err, file.Close()))
}

// StagedPiece returns what StagePiece kept.
func (s *Store) StagedPiece(hash chain.Hash) ([]byte, error) {
	data, err := s.readSingleRecord(s.piecePath(hex.EncodeToString(hash[:])))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	}
	return data, err
}

// DiscardPieces removes all the pieces that StagePiece kept, except those with the given hashes.
func (s *Store) DiscardPieces(except []chain.Hash) error {
	if err := s.Err(); err != nil {
		return err
	}
	kept := make(map[string]bool, len(except))
	for _, hash := range except {
		kept[hex.EncodeToString(hash[:])] = true
	}
	names, err := s.fs.List(s.folderPath(pieceFolder))
	for _, name := range names {
		if !kept[name] {
			err = errors.Join(err, s.fs.Remove(s.piecePath(name)))
		}
	}
	return s.fail(err)
}
