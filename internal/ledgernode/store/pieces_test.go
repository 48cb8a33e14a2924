package store

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/minio/minlz"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Each piece here is one letter.

func hashesOf(letters string) (hashes []chain.Hash) {
	for _, letter := range []byte(letters) {
		hashes = append(hashes, sha256.Sum256([]byte{letter}))
	}
	return hashes
}

func writeLetters(s *Store, height uint64, needs, fresh string) {
	pieces := map[chain.Hash][]byte{}
	for i, hash := range hashesOf(fresh) {
		pieces[hash] = []byte{fresh[i]}
	}
	must.Do(s.WriteCheckpoint(Checkpoint{Height: height, Needs: hashesOf(needs)}, pieces))
}

func expectLetters(t *testing.T, s *Store, want string, checkpoints ...uint64) {
	t.Helper()
	var got []byte
	for _, hash := range hashesOf("abcdefgh") {
		piece, _ := s.Piece(hash)
		got = append(got, piece...)
	}
	if string(got) != want || !slices.Equal(s.Checkpoints(), checkpoints) {
		t.Fatalf("it has the pieces %q and the checkpoints %v, not %q and %v", got, s.Checkpoints(), want, checkpoints)
	}
}

func TestAPieceStaysWhileACheckpointListsItAndAWholeCheckpointUntilThereIsAnother(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	writeLetters(s, 1, "ab", "ab")
	writeLetters(s, 2, "ac", "c")
	writeLetters(s, 3, "ade", "d")
	writeLetters(s, 4, "aef", "f")
	files.CutPower()
	s = open(t, files, small)
	writeLetters(s, 5, "efg", "g")
	expectLetters(t, s, "acdfg", 2, 3, 4, 5)
	must.Succeed(t, s.PutPiece(hashesOf("e")[0], []byte("e")))
	writeLetters(s, 6, "eh", "h")
	expectLetters(t, s, "efgh", 5, 6)
	if names := must.Get(files.List("data/pieces")); len(names) != 4 {
		t.Errorf("%d files are left", len(names))
	}
}

// A new relay fetches only the changes since the opening positions, and then has no other way to its height.
func TestEveryCheckpointStaysWhileNoneIsWhole(t *testing.T) {
	s := open(t, disk.NewMemory(), small)
	writeLetters(s, 1, "ab", "b")
	writeLetters(s, 2, "ac", "c")
	writeLetters(s, 3, "ad", "d")
	expectLetters(t, s, "bcd", 1, 2, 3)
	writeLetters(s, 4, "e", "e")
	expectLetters(t, s, "de", 3, 4)
}

func TestAMendedPieceSurvivesARestartAndThenAPowerCut(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	writeLetters(s, 1, "ab", "a")
	must.Succeed(t, s.PutPiece(hashesOf("b")[0], []byte("b")))
	must.Succeed(t, s.Close())
	writeLetters(open(t, files, small), 2, "abc", "c")
	files.CutPower()
	expectLetters(t, open(t, files, small), "abc", 1, 2)
}

func TestATornLeftoverDoesNotMakeACheckpointWhole(t *testing.T) {
	files, torn := disk.NewMemory(), hashesOf("b")
	s := open(t, files, small)
	must.Succeed(t, s.PutPiece(torn[0], []byte("b")))
	files.Damage(s.pieces.path(torn[0]), 0)
	must.Succeed(t, s.Close())
	s = open(t, files, small)
	must.Succeed(t, s.WantPieces(torn))
	writeLetters(s, 1, "ab", "a")
	must.Succeed(t, s.Close())
	if open(t, files, small).isWhole(1) {
		t.Error("it counts on the torn piece")
	}
}

func TestADamagedPieceIsLackingUntilItIsPutAgain(t *testing.T) {
	files, hash := disk.NewMemory(), hashesOf("a")[0]
	s := open(t, files, small)
	writeLetters(s, 1, "ab", "ab")
	files.Damage(s.pieces.path(hash), 0)
	if _, err := s.Piece(hash); !errors.Is(err, ErrCorrupt) || s.HasPiece(hash) || s.Err() != nil {
		t.Fatal(err, s.Err())
	}
	must.Succeed(t, s.PutPiece(hash, []byte("a")))
	expectLetters(t, s, "ab", 1)
}

func TestPiecesThatAnEarlierProcessFetchedAreUsedIfTheyAreSound(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	for i, hash := range hashesOf("abc") {
		must.Succeed(t, s.PutPiece(hash, []byte{"abc"[i]}))
	}
	files.Damage(s.pieces.path(hashesOf("b")[0]), 0)
	must.Succeed(t, s.Close())
	s = open(t, files, small)
	if must.Succeed(t, s.WantPieces(hashesOf("ab"))); s.HasPiece(hashesOf("b")[0]) {
		t.Error("it counts on a damaged piece")
	}
	for height := range uint64(3) {
		writeLetters(s, 1+height, "d", "d")
	}
	expectLetters(t, s, "ad", 2, 3)
	must.Succeed(t, s.WantPieces(nil))
	expectLetters(t, s, "d", 2, 3)
}

func TestAMirroredPieceIsMendedFromItsOtherFile(t *testing.T) {
	files, options := disk.NewMemory(), small
	options.MirrorPieces = true
	s := open(t, files, options)
	writeLetters(s, 1, "ab", "ab")
	for range 2 {
		for _, path := range s.pieces.paths(hashesOf("a")[0]) {
			files.Damage(path, 0)
			files.CutPower()
			s = open(t, files, options)
			expectLetters(t, s, "ab", 1)
		}
	}
	writeLetters(s, 2, "c", "c")
	writeLetters(s, 3, "c", "")
	if names := must.Get(files.List("data/pieces")); len(names) != 2 {
		t.Errorf("%d files are left", len(names))
	}
}

// A validator takes a ledger node for hung if one job keeps it asleep for seconds.
func TestEachStepOfPreparingACheckpointSyncsOnlyAFewPieces(t *testing.T) {
	const letters = "abcdefgh"
	s, fresh := open(t, disk.NewMemory(), small), map[chain.Hash][]byte{}
	c := Checkpoint{Height: 1, Needs: hashesOf(letters)}
	for i, hash := range c.Needs {
		fresh[hash] = []byte{letters[i]}
	}
	left := len(letters)
	for !must.Get(s.PrepareCheckpoint(c, fresh)) {
		before := left
		if left = len(slices.DeleteFunc(hashesOf(letters), func(hash chain.Hash) bool { return s.pieces.state(hash) == synced })); before-left > syncedAtOnce {
			t.Fatalf("one step synced %d pieces", before-left)
		}
	}
	if must.Succeed(t, s.WriteCheckpoint(c, nil)); left > 0 {
		t.Errorf("%d pieces were left", left)
	}
	expectLetters(t, s, letters, 1)
}

func TestAPieceTravelsPackedAndIsPassedOnAsItCame(t *testing.T) {
	piece := slices.Repeat([]byte("a row"), 1000)
	hash, from := chain.Hash(sha256.Sum256(piece)), open(t, disk.NewMemory(), small)
	must.Do(from.PutPiece(hash, piece))
	for range 2 {
		answer, _, err := from.AppendPackedPiece(nil, hash)
		packed := wire.NewReader(answer).Bytes(len(piece) / 10)
		if err != nil || !IsPackedPiece(packed, hash) || IsPackedPiece(packed, chain.Hash{}) || IsPackedPiece(packed[:len(packed)-1], hash) {
			t.Fatalf("it is packed as %q: %v", answer, err)
		}
		from = open(t, disk.NewMemory(), small)
		must.Do(from.PutPackedPiece(hash, packed))
		if got, err := from.PieceIn(hash, make([]byte, 2*len(piece))); !slices.Equal(got, piece) {
			t.Fatalf("it reads as %q: %v", got, err)
		}
	}
}

func TestAPiecesFileIsDamagedUnderAnotherName(t *testing.T) {
	files, hashes := disk.NewMemory(), hashesOf("ab")
	s := open(t, files, small)
	writeLetters(s, 1, "ab", "ab")
	must.Do(disk.WriteFile(files, s.pieces.path(hashes[1]), must.Get(disk.ReadFile(files, s.pieces.path(hashes[0])))))
	expectLetters(t, s, "a", 1)
}

// A peer chooses the bytes. Whatever passes for a piece must read as that piece, and be fit to pass on.
func FuzzPackedPiece(f *testing.F) {
	for _, piece := range [][]byte{nil, []byte("short"), slices.Repeat([]byte("a row, "), 1000)} {
		f.Add(must.Get(minlz.Encode(nil, piece, minlz.LevelFastest)))
	}
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff, 0x0f, 0})
	f.Fuzz(func(t *testing.T, packed []byte) {
		if IsPackedPiece(packed, chain.Hash{}) {
			t.Fatal("it passes under a wrong hash")
		}
		if size, err := minlz.DecodedLen(packed); err != nil || size > minlz.MaxBlockSize {
			return
		}
		piece, _ := minlz.Decode(nil, slices.Clone(packed))
		hash := chain.Hash(sha256.Sum256(piece))
		if !IsPackedPiece(packed, hash) {
			return
		}
		s := open(t, disk.NewMemory(), small)
		must.Do(s.PutPackedPiece(hash, packed))
		for _, room := range [][]byte{nil, slices.Repeat([]byte{0xaa}, len(piece)+len(packed))} {
			if got, err := s.PieceIn(hash, room); err != nil || !slices.Equal(got, piece) {
				t.Fatalf("it reads as %q, and not %q: %v", got, piece, err)
			}
		}
		answer, _, err := s.AppendPackedPiece(nil, hash)
		if err != nil || !IsPackedPiece(wire.NewReader(answer).Bytes(len(answer)), hash) {
			t.Fatalf("it is passed on as %q: %v", answer, err)
		}
	})
}
