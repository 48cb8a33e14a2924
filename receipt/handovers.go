package receipt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

const handoversFormat = "tidewater handovers 1"

// HandoversBeside returns where the file of handovers is kept, given where the genesis file is.
func HandoversBeside(genesisPath string) string {
	return filepath.Join(filepath.Dir(genesisPath), "handovers.json")
}

// A MissingHandoverError means that a proof names a later stake table than the verifier's handovers reach. The proof
// may be genuine or forged. Give the verifier the missing handovers with Extend, and try again.
type MissingHandoverError struct {
	// Have is the verifier's latest epoch, and Need the one that the proof names.
	Have, Need uint32
	// Restart, unless it is zero, is a confirmed restart that the verifier lacks. Need is then only the least that it could be.
	Restart genesis.Hash
}

func (e *MissingHandoverError) Error() string {
	if e.Restart != (genesis.Hash{}) {
		return fmt.Sprintf("the restart %v is confirmed, and is not among the handovers known here, which reach epoch %d", e.Restart, e.Have)
	}
	return fmt.Sprintf("it names the stake table of epoch %d, and the handovers known here reach only epoch %d", e.Need, e.Have)
}

// Epoch returns the number of the latest stake table that the verifier has a handover to, or 0.
func (v *Verifier) Epoch() uint32 {
	if v.format1 != nil {
		return v.format1.Latest().Number
	}
	return v.history.Latest().Number
}

// InForceSince returns the first epoch since which no stake or vote key has changed, as none does in an upgrade. The table of
// any earlier epoch has retired, so its proofs are only as good as its old keys are secret. So has the table before a restart
// that MayGoDeeper, since it has signed two chains.
func (v *Verifier) InForceSince() uint32 {
	if v.format1 != nil {
		return v.Epoch()
	}
	since, restarts := v.history.Latest(), v.Restarts()
	for number := since.Number; number > 0; number-- {
		earlier, isKnown := v.history.Epoch(number - 1) // A change that was withdrawn leaves a gap.
		if !isKnown {
			continue
		} else if slices.ContainsFunc(restarts, func(r Restart) bool { return r.MayGoDeeper && r.Epoch == since.Number }) || !slices.EqualFunc(earlier.Validators, since.Validators, func(a, b epoch.Validator) bool { return a.Stake == b.Stake && a.VoteKey == b.VoteKey }) {
			break
		}
		since = earlier
	}
	return since.Number
}

// History gives the stake tables that the verifier knows.
func (v *Verifier) History() *epoch.History { return v.history }

// Extend checks the handovers that follow the verifier's last, oldest first, and adds them. From then on, the verifier refuses
// later blocks that are signed only by a stake table which they retire. It ignores one that is known already, or was given up.
// If one is false, those before it stay.
//
// Handovers that contradict known ones are taken only together with a restart that keeps them.
func (v *Verifier) Extend(list ...[]byte) error {
	if v.format1 != nil {
		for _, encoded := range list {
			if err := v.format1.Extend(encoded); err != nil {
				return err
			}
		}
		return nil
	}
	handovers, malformed := decodeHandovers(list)
	for i, handover := range handovers {
		if handover.Change.Base == v.history.Latest().ID && handover.Change.Restart == nil {
			v.scheme.prepare(handover.Change.Possessions())
		}
		if err := v.history.Extend(handover); err != nil && !errors.Is(err, ErrGivenUp) {
			if found, fault := v.takeRestart(handovers[i:]); fault != nil || !found && !errors.Is(err, epoch.ErrRestart) {
				return cmp.Or(fault, err)
			}
		}
	}
	return malformed
}

// decodeHandovers decodes as many as it can.
func decodeHandovers(list [][]byte) (handovers []*epoch.Handover, _ error) {
	for _, encoded := range list {
		handover, err := epoch.DecodeHandover(encoded)
		if err != nil {
			return handovers, err
		}
		handovers = append(handovers, handover)
	}
	return handovers, nil
}

// handoversFile is the JSON of a file of handovers.
type handoversFile struct {
	Format    string          `json:"format"`
	ChainID   genesis.Hash    `json:"chain_id"`
	Handovers []genesis.Bytes `json:"handovers"`
}

// ReadHandovers extends the verifier with a file's text. The file needs no trust, since all of it is checked.
func (v *Verifier) ReadHandovers(text []byte) error {
	var file handoversFile
	if err := strictjson.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("not a file of handovers: %w", err)
	}
	if file.Format != handoversFormat || file.Handovers == nil {
		return errors.New("not a file of handovers")
	}
	if old := v.network.Genesis.Predecessor; old != nil && file.ChainID == old.ChainID {
		return errors.New("the handovers are from before the migration: move them away, and keep them with the old genesis file")
	}
	if file.ChainID != v.network.ID {
		return fmt.Errorf("the handovers are of another chain than %v", v.network.ID)
	}
	list := make([][]byte, len(file.Handovers))
	for i, encoded := range file.Handovers {
		list[i] = encoded
	}
	return v.Extend(list...)
}

// MarshalHandovers returns the text of a file of all the verifier's handovers.
func (v *Verifier) MarshalHandovers() []byte {
	file := handoversFile{handoversFormat, v.network.ID, []genesis.Bytes{}}
	for _, handover := range v.history.Handovers(0, math.MaxInt) {
		file.Handovers = append(file.Handovers, handover.Append(nil))
	}
	if v.format1 != nil {
		for _, handover := range v.format1.Handovers() {
			file.Handovers = append(file.Handovers, handover)
		}
	}
	text, _ := json.MarshalIndent(file, "", "  ") // Can't fail: it is all text.
	return append(text, '\n')
}

// LoadHandovers is ReadHandovers for a file, which need not exist: there is no such file until the stake table first
// changes. It also confirms the restarts that are listed at ConfirmedBeside the file, so call it before the verifier is used.
func (v *Verifier) LoadHandovers(path string) error {
	confirmed, err := ReadConfirmed(ConfirmedBeside(path))
	if err != nil {
		return err
	}
	v.Confirm(confirmed...)
	return v.readHandoversAt(path)
}

func (v *Verifier) readHandoversAt(path string) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = v.ReadHandovers(text)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// SaveHandovers writes the verifier's handovers to a file, if it has any. Other programs may share the file, so it
// first loads whatever handovers they have added. If the file contradicts the verifier, it fails and leaves the file
// alone.
func (v *Verifier) SaveHandovers(path string) error {
	if err := v.readHandoversAt(path); err != nil || v.Epoch() == 0 {
		return err
	}
	text := v.MarshalHandovers()
	if saved, _ := os.ReadFile(path); bytes.Equal(saved, text) {
		return nil
	}
	return durable.Publish(path, text)
}
