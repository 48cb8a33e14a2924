package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// verifyAny returns a proof's file as the verifier would write it again.
func verifyAny(v *Verifier, data []byte) (proof json.Marshaler, err error) {
	switch {
	case IsStatement(data):
		return v.VerifyStatement(data)
	case IsAuthorisation(data):
		return v.VerifyAuthorisation(data)
	}
	return v.Verify(data)
}

func TestEveryProofOfFormat1VerifiesWithItsGenesis(t *testing.T) {
	dir := recording.Unpack(t)
	v := must.Get(LoadVerifier(dir + "/devnet/genesis.json"))
	paths := must.Get(filepath.Glob(dir + "/proofs/*.json"))
	if len(paths) < 60 || v.Epoch() != 3 {
		t.Fatalf("%d proofs, and epoch %d", len(paths), v.Epoch())
	}
	for _, path := range paths {
		data := must.Get(os.ReadFile(path))
		proof, err := verifyAny(v, data)
		if err != nil || !reflect.DeepEqual(parsed(data), parsed(must.Get(proof.MarshalJSON()))) {
			t.Fatalf("%s does not verify, or is not written again as it was: %v", path, err)
		}
		if compact, has := proof.(interface{ Compact() []byte }); has {
			if _, err := verifyAny(v, compact.Compact()); err != nil || !bytes.Contains(compact.Compact()[:30], []byte(" 1\x00")) {
				t.Errorf("%s in its compact form: %v", path, err)
			}
		}
	}
}

func TestNoByteOfAProofOfFormat1CanBeChanged(t *testing.T) {
	testkit.Slow(t)
	dir := recording.Unpack(t)
	v := must.Get(LoadVerifier(dir + "/devnet/genesis.json"))
	compact := must.Get(v.VerifyAuthorisation(must.Get(os.ReadFile(dir + "/proofs/authorisation-group.json")))).Compact()
	for i := range compact {
		changed := bytes.Clone(compact)
		changed[i] ^= 1
		if _, err := v.VerifyAuthorisation(changed); err == nil {
			t.Errorf("byte %d of an authorisation can be changed", i)
		}
	}
	statement := must.Get(v.VerifyStatement(must.Get(os.ReadFile(dir + "/proofs/statement.json"))))
	statement.Positions[0].Quantity++
	if _, err := v.VerifyStatement(must.Get(statement.MarshalJSON())); err == nil {
		t.Error("a statement's position can be changed")
	}
}

func TestAProofOfFormat1NeedsTrueHandovers(t *testing.T) {
	dir := recording.Unpack(t)
	v := must.Get(NewVerifier(must.Get(genesis.Load(dir + "/devnet/genesis.json"))))
	last := must.Get(os.ReadFile(dir + "/proofs/last.json"))
	for _, handover := range must.Get(LoadVerifier(dir + "/devnet/genesis.json")).format1.Handovers() {
		if _, err := v.Verify(last); !errors.As(err, new(*MissingHandoverError)) {
			t.Fatalf("at epoch %d: %v", v.Epoch(), err)
		}
		for i := 0; i < len(handover); i += 11 {
			changed := bytes.Clone(handover)
			if changed[i] ^= 1; v.Extend(changed) == nil {
				t.Fatalf("byte %d of the handover to epoch %d can be changed", i, v.Epoch())
			}
		}
		must.Do(v.Extend(handover))
	}
	must.Get(v.Verify(last))
}

func parsed(data []byte) (value any) {
	must.Do(json.Unmarshal(data, &value))
	return value
}
