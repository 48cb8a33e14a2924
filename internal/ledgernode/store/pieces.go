package store

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minlz"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// pieceShelf keeps the pieces of checkpoints, each in a file that is named by its SHA-256. A piece stays for as long as
// a checkpoint lists it, or a fetch wants it.
type pieceShelf struct {
	fs        disk.FS
	directory string
	// mirrored says that each piece is in a second file too.
	mirrored bool
	// changing is held while a file is written or removed, so that mutex needn't be. It is taken before mutex.
	changing sync.Mutex

	mutex  sync.Mutex
	states map[chain.Hash]pieceState
	// listed counts the checkpoints that list each piece.
	listed map[chain.Hash]int
	wanted map[chain.Hash]bool
}

type pieceState uint8

const (
	absent pieceState = iota
	// A leftover was there at the start, and no checkpoint listed it. A power loss may have torn it.
	leftover
	unsynced
	synced
)

func (p *pieceShelf) path(hash chain.Hash) string {
	return filepath.Join(p.directory, hex.EncodeToString(hash[:]))
}

const mirrorSuffix = ".copy"

// paths returns the names of all of a piece's files.
func (p *pieceShelf) paths(hash chain.Hash) []string {
	if p.mirrored {
		return []string{p.path(hash), p.path(hash) + mirrorSuffix}
	}
	return []string{p.path(hash)}
}

// open lists the files, once the checkpoints have said which they list.
func (p *pieceShelf) open() error {
	if err := p.fs.MakeDirectory(p.directory); err != nil {
		return err
	}
	names, err := p.fs.List(p.directory)
	for _, name := range names {
		if hash, err := hex.DecodeString(strings.TrimSuffix(name, mirrorSuffix)); err == nil && len(hash) == sha256.Size {
			p.states[chain.Hash(hash)] = leftover
			if p.listed[chain.Hash(hash)] > 0 {
				p.states[chain.Hash(hash)] = synced
			}
		}
	}
	return err
}

func (p *pieceShelf) state(hash chain.Hash) pieceState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.states[hash]
}

func (p *pieceShelf) set(hash chain.Hash, state pieceState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.states[hash] = state; state == absent {
		delete(p.states, hash)
	}
}

func (p *pieceShelf) has(hash chain.Hash) bool { return p.state(hash) >= unsynced }

func (p *pieceShelf) list(hashes []chain.Hash, change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, hash := range hashes {
		if p.listed[hash] += change; p.listed[hash] == 0 {
			delete(p.listed, hash)
		}
	}
}

func (p *pieceShelf) isListed(hash chain.Hash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.listed[hash] > 0
}

// put syncs a piece at once if a checkpoint lists it already, since the next start will take its file for synced.
func (p *pieceShelf) put(hash chain.Hash, piece pieceFile) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	if p.has(hash) {
		return nil
	}
	if p.isListed(hash) {
		for _, path := range p.paths(hash) {
			if err := disk.WriteFile(p.fs, path, slices.Concat(piece.data, piece.trailer(hash))); err != nil {
				return err
			}
		}
		p.set(hash, synced)
		return nil
	}
	for _, path := range p.paths(hash) {
		file, err := p.fs.Create(path)
		if err != nil {
			return err
		}
		if _, err = file.Write(piece.data); err == nil {
			_, err = file.Write(piece.trailer(hash))
		}
		file.StartSync()
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	p.set(hash, unsynced)
	return nil
}

// read returns a piece from any of its files that is sound, in room. spoilt are the files that are not.
func (p *pieceShelf) read(hash chain.Hash, room *[]byte) (sound pieceFile, spoilt []string, err error) {
	for _, path := range p.paths(hash) {
		if piece, fault := readPieceFile(p.fs, path, hash, room); fault != nil {
			spoilt, err = append(spoilt, path), fault
		} else if sound.data == nil {
			sound, room = piece, new([]byte)
		}
	}
	if sound.data != nil {
		err = nil
	}
	return sound, spoilt, err
}

// mend writes one of a piece's files again.
func (p *pieceShelf) mend(hash chain.Hash, path string, piece pieceFile) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	if !p.has(hash) {
		return nil
	}
	return disk.WriteFile(p.fs, path, slices.Concat(piece.data, piece.trailer(hash)))
}

// sync makes the contents of some pieces durable, but not their names.
func (p *pieceShelf) sync(hashes []chain.Hash) error {
	for _, hash := range hashes {
		if p.state(hash) != unsynced {
			continue
		}
		state := synced
		for _, path := range p.paths(hash) {
			if file, err := p.fs.Open(path); errors.Is(err, fs.ErrNotExist) {
				state = absent
			} else if err != nil {
				return err
			} else if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return err
			}
		}
		p.mutex.Lock()
		if p.states[hash] == unsynced { // It may have been tidied away meanwhile.
			p.states[hash] = state
		}
		p.mutex.Unlock()
	}
	return nil
}

// tidy removes the pieces that are neither listed nor wanted. That needs no sync: one that comes back is a leftover.
func (p *pieceShelf) tidy() error {
	var needless []chain.Hash
	p.changing.Lock()
	defer p.changing.Unlock()
	p.mutex.Lock()
	for hash := range p.states {
		if p.listed[hash] == 0 && !p.wanted[hash] {
			needless = append(needless, hash)
			delete(p.states, hash)
		}
	}
	p.mutex.Unlock()
	slices.SortFunc(needless, func(a, b chain.Hash) int { return slices.Compare(a[:], b[:]) }) // The simulator must repeat itself.
	for _, hash := range needless {
		if err := p.removeFiles(hash); err != nil {
			return err
		}
	}
	return nil
}

func (p *pieceShelf) removeFiles(hash chain.Hash) error {
	for _, path := range p.paths(hash) {
		if err := p.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// dropLeftover removes a torn piece before a checkpoint can come to list it.
func (p *pieceShelf) dropLeftover(hash chain.Hash) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	if p.state(hash) != leftover {
		return nil
	}
	p.set(hash, absent)
	return p.removeFiles(hash)
}

// HasPiece reports whether the store has a piece of a checkpoint, as far as it knows. It never waits for the disk.
func (s *Store) HasPiece(hash chain.Hash) bool { return s.pieces.has(hash) }

// Piece returns a piece of a checkpoint. One that can't be read, or is damaged, is lacking from then on, until it is put again.
func (s *Store) Piece(hash chain.Hash) ([]byte, error) { return s.PieceIn(hash, nil) }

// ExpectPiece says that a piece will soon be read, so that the disk can fetch it meanwhile.
func (s *Store) ExpectPiece(hash chain.Hash) { disk.ReadSoon(s.pieces.fs, s.pieces.path(hash)) }

// PieceIn is Piece, but overwrites room if that is large enough.
func (s *Store) PieceIn(hash chain.Hash, room []byte) ([]byte, error) {
	piece, err := s.readPiece(hash, &room)
	if !piece.packed {
		return piece.data, err
	}
	packed := pieceRooms.Get().(*[]byte)
	defer pieceRooms.Put(packed)
	*packed = append((*packed)[:0], piece.data...)
	return minlz.Decode(room, *packed)
}

// AppendPackedPiece appends a piece as it travels, after its length. It also says how many bytes it has read for that.
func (s *Store) AppendPackedPiece(out []byte, hash chain.Hash) (_ []byte, read int, _ error) {
	room, packed := pieceRooms.Get().(*[]byte), pieceRooms.Get().(*[]byte)
	defer pieceRooms.Put(room)
	defer pieceRooms.Put(packed)
	piece, err := s.readPiece(hash, room)
	if err != nil {
		return out, 0, err
	} else if read = len(piece.data); !piece.packed {
		*packed, err = minlz.Encode(*packed, piece.data, minlz.LevelSuperFastSIMD)
		piece.data = *packed
	}
	return wire.AppendBytes(out, piece.data), read, err
}

func (s *Store) readPiece(hash chain.Hash, room *[]byte) (pieceFile, error) {
	if !s.pieces.has(hash) {
		return pieceFile{}, fmt.Errorf("piece %v: %w", hash, ErrNotFound)
	}
	piece, spoilt, err := s.pieces.read(hash, room)
	if err == nil && len(spoilt) > 0 && s.Err() == nil {
		err = s.fail(s.pieces.mend(hash, spoilt[0], piece))
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) {
		s.pieces.set(hash, absent)
	}
	if err != nil {
		return pieceFile{}, fmt.Errorf("piece %v: %w", hash, err)
	}
	return piece, nil
}

// PutPiece keeps a piece that a checkpoint lists, and syncs it. One that is only wanted is synced with the first that lists it.
// The caller must have checked its hash.
func (s *Store) PutPiece(hash chain.Hash, data []byte) error {
	return s.putPiece(hash, pieceFile{data: data})
}

// PutPackedPiece is PutPiece for one that has passed IsPackedPiece.
func (s *Store) PutPackedPiece(hash chain.Hash, packed []byte) error {
	return s.putPiece(hash, pieceFile{packed, true})
}

func (s *Store) putPiece(hash chain.Hash, piece pieceFile) error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(s.pieces.put(hash, piece))
}

// WantPieces says which pieces to keep for a checkpoint that is being fetched, in place of any earlier ones. Those that an
// earlier process fetched are used again, if they are sound.
func (s *Store) WantPieces(hashes []chain.Hash) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	wanted := make(map[chain.Hash]bool, len(hashes))
	var room []byte
	for _, hash := range hashes {
		if wanted[hash] = true; s.pieces.state(hash) != leftover {
			continue
		}
		// It is written again, since a sync of it may have failed: see disk.DropCache.
		if piece, _, err := s.pieces.read(hash, &room); err == nil {
			_ = s.putPiece(hash, piece) // A failure is the store's, and is returned below.
		} else {
			_ = s.fail(s.pieces.dropLeftover(hash))
		}
	}
	if err := s.Err(); err != nil {
		return err
	}
	s.pieces.mutex.Lock()
	s.pieces.wanted = wanted
	s.pieces.mutex.Unlock()
	return s.fail(s.pieces.tidy())
}
