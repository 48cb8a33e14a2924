package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A piece travels packed, which is to say compressed with MinLZ. One that has come so stays packed on the disk. A node's own are
// packed only when a peer asks, since most are never asked for.
//
// A pieceFile ends with a byte that says whether it is packed, and a CRC-32C. That covers the piece's hash too, and takes a
// twentieth of the time to check.
type pieceFile struct {
	data   []byte
	packed bool
}

const pieceTrailerSize = 1 + crc32.Size

// pieceRooms has buffers for what is needed only during a call. Otherwise a large ledger would leave its size in garbage.
var pieceRooms = sync.Pool{New: func() any { return new([]byte) }}

func (f pieceFile) trailer(hash chain.Hash) []byte {
	table, trailer := crc32.MakeTable(crc32.Castagnoli), []byte{0}
	if f.packed {
		trailer[0] = 1
	}
	sum := crc32.Update(crc32.Update(crc32.Checksum(hash[:], table), table, f.data), table, trailer)
	return binary.LittleEndian.AppendUint32(trailer, sum)
}

// readPieceFile reads into room, which it enlarges if it must.
func readPieceFile(files disk.FS, path string, hash chain.Hash, room *[]byte) (pieceFile, error) {
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return pieceFile{}, ErrNotFound
	} else if err != nil {
		return pieceFile{}, err
	}
	defer file.Close()
	*room = slices.Grow((*room)[:0], int(file.Size()))[:file.Size()]
	if err := record.ReadFull(file, *room, 0); err != nil {
		return pieceFile{}, err
	}
	if size := len(*room) - pieceTrailerSize; size >= 0 {
		if f := (pieceFile{(*room)[:size], (*room)[size] == 1}); slices.Equal(f.trailer(hash), (*room)[size:]) {
			return f, nil
		}
	}
	return pieceFile{}, ErrCorrupt
}

// IsPackedPiece reports whether a peer's bytes unpack to the piece with a hash, and are not padded.
func IsPackedPiece(packed []byte, hash chain.Hash) bool {
	size, err := minlz.DecodedLen(packed)
	if err != nil || size > minlz.MaxBlockSize || len(packed) > minlz.MaxEncodedLen(size) {
		return false
	}
	room := pieceRooms.Get().(*[]byte)
	defer pieceRooms.Put(room)
	*room, err = minlz.Decode(*room, packed)
	return err == nil && sha256.Sum256(*room) == hash
}
