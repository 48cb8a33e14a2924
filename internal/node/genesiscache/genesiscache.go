// Package genesiscache keeps a copy of the genesis file in a form that is quick to read.
//
// With 2,000 validators, parsing the JSON and decompressing the vote keys are three quarters of what a leaf does when
// it starts. That matters when many start at once on one machine, and take the processor from the validators that never
// stopped.
//
// The genesis file alone decides which chain a node is on. The copy is used only if it was made from the very same
// text. If it is missing, stale or damaged, the node parses the file and makes another.
//
// A sound copy of another chain's genesis shows that any signing record beside it is that chain's, and the node refuses to start. A
// validator would otherwise trust a signing record that lacks its votes on this chain, and erase those on the other.
package genesiscache

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// FileName is the copy's name in a data directory.
const FileName = "genesis-cache"

// Open returns the history that starts with the genesis file at path. Call save once the data directory is locked. It
// writes the copy, unless Open found a usable one.
func Open(path string, files disk.FS, data string) (history *epoch.History, save func() error, err error) {
	cache := filepath.Join(data, FileName)
	textHash, err := hashFile(path)
	if err != nil {
		return nil, nil, err
	}
	copied, _ := disk.ReadFile(files, cache) // If it can't be read, decode fails below.
	before, recalled, madeFrom := decode(copied)
	if recalled != nil && madeFrom == textHash {
		history, err = epoch.NewHistory(before, chain.BLSWith(recalled))
		return history, func() error { return nil }, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	var keys bls.Decoder
	file, err := genesis.Parse(text)
	if err == nil {
		err = file.CheckFormat()
	}
	if err == nil {
		history, err = epoch.NewHistory(file, chain.BLSWith(&keys))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if before != nil && before.ChainID() != history.First().ID && engine.HasRecord(files, data) {
		return nil, nil, fmt.Errorf("%s is the genesis of chain %v, but %s has the data of another chain, %v. Put that chain's genesis file back, "+
			"or give this one a new home. Only if the validator has never run on that chain, delete %s", path, history.First().ID, data, before.ChainID(), cache)
	}
	copied = encode(sha256.Sum256(text), history.First(), keys.Uncompressed())
	return history, func() error { return disk.WriteFile(files, cache, copied) }, nil
}

func hashFile(path string) (sum genesis.Hash, err error) {
	file, err := os.Open(path)
	if err != nil {
		return sum, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return genesis.Hash(hash.Sum(nil)), err
}

// encode lays out the text's hash, the chain's ID, all of the file but its validators as JSON, the validators, and their uncompressed keys.
func encode(textHash genesis.Hash, network *chain.Network, keys []byte) []byte {
	rest := *network.Genesis
	rest.Validators = nil
	text, _ := json.Marshal(rest) // Can't fail: it was parsed from JSON.
	out := wire.AppendBytes(append(textHash[:], network.ID[:]...), text)
	out = binary.AppendUvarint(out, uint64(len(network.Genesis.Validators)))
	for _, validator := range network.Genesis.Validators {
		out = binary.BigEndian.AppendUint64(wire.AppendBytes(out, validator.Name), validator.Stake)
		out = append(append(append(out, validator.VoteKey[:]...), validator.Proof[:]...), validator.NetworkKey[:]...)
	}
	return append(out, keys...)
}

// decode reads what encode wrote. It returns no file, or no keys, if those are damaged. It needs no
// checksum to find damage: the chain's ID is a hash of all that is in the file, and each uncompressed key is checked
// against its compressed form.
func decode(copied []byte) (_ *genesis.File, _ *bls.Decoder, madeFrom genesis.Hash) {
	var chainID genesis.Hash
	file := genesis.File{Version: genesis.OldestVersion} // As in genesis.Parse.
	reader := wire.NewReader(copied)
	reader.Fill(madeFrom[:])
	reader.Fill(chainID[:])
	if json.Unmarshal(reader.Bytes(math.MaxInt), &file) != nil {
		return nil, nil, madeFrom
	}
	file.Validators = make([]genesis.Validator, reader.Count(reader.Remaining()/len(bls.PublicKey{})))
	voteKeys := make([]bls.PublicKey, len(file.Validators))
	for i := range file.Validators {
		validator := &file.Validators[i]
		validator.Name, validator.Stake = string(reader.Bytes(math.MaxInt)), reader.Uint64()
		reader.Fill(validator.VoteKey[:])
		reader.Fill(validator.Proof[:])
		reader.Fill(validator.NetworkKey[:])
		voteKeys[i] = validator.VoteKey
	}
	if file.Validate() != nil || file.ChainID() != chainID {
		return nil, nil, madeFrom
	}
	keys := new(bls.Decoder)
	if !keys.Recall(voteKeys, reader.Take(reader.Remaining())) { // A lone validator's key is never kept.
		keys = nil
	}
	return &file, keys, madeFrom
}
