package drafts

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Draft is an instruction that may still lack signatures. Its file holds no
// secret, and nothing in it can be changed without making its signatures invalid.
type Draft struct {
	instruction.Instruction
	// Epoch says which chain it is for, and who the operators are.
	Epoch *epoch.Epoch
	// SendLater has the sender sign with instruction.SentLater.
	SendLater bool

	// keys are those that the signers say are theirs.
	keys map[keyName]instruction.Key
}

type draftFile struct {
	ChainID    genesis.Hash      `json:"chain_id"`
	Terms      map[string]string `json:"terms"`
	Checked    uint64            `json:"checked,string"`
	Expiry     time.Time         `json:"expiry"`
	Signatures []draftSignature  `json:"signatures"`
}

type draftSignature struct {
	Member     uint64 `json:"member,string"`
	KeyVersion uint64 `json:"key_version,string"`
	// SignedAt is in Unix milliseconds.
	SignedAt  int64       `json:"signed_at,string"`
	Signature string      `json:"signature"`
	Key       genesis.Key `json:"key,omitzero"`
	// Ref and Checked are a cosigner's own.
	Ref     string `json:"ref,omitzero"`
	Checked uint64 `json:"checked,string,omitzero"`
}

// ParseDraft reads a draft's file, which must be for this network.
func ParseDraft(data []byte, latest *epoch.Epoch) (*Draft, error) {
	var file draftFile
	if err := strictjson.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("not a draft: %w", err)
	}
	if file.ChainID != latest.Chain {
		return nil, fmt.Errorf("chain_id: the draft is for another network than %v", latest.Chain)
	}
	// A signature covers the lack of a secret, so only an unsigned draft must say that this is meant.
	kind, _ := instruction.ParseKind(file.Terms["kind"]) // Parse reports what is wrong with it.
	if _, hasSecret := file.Terms["secret"]; kind == instruction.Unlock && !hasSecret && len(file.Signatures) > 0 {
		file.Terms[unpaidName] = cmp.Or(file.Terms[unpaidName], "true")
	}
	in, err := Parse(file.Terms, 0, file.Expiry.UnixMilli())
	if err != nil {
		return nil, err
	}
	in.Checked = file.Checked
	keys := map[keyName]instruction.Key{}
	for _, listed := range file.Signatures {
		signature := instruction.Signature{Member: listed.Member, KeyVersion: listed.KeyVersion, SignedAt: listed.SignedAt, Ref: listed.Ref, Checked: listed.Checked}
		if wire.FromHex(signature.Bytes[:], []byte(listed.Signature)) != nil {
			return nil, fmt.Errorf("signatures: that of member %d is malformed", listed.Member)
		}
		in.Signatures = append(in.Signatures, signature)
		if listed.Key != (genesis.Key{}) {
			keys[keyName{listed.Member, listed.KeyVersion}] = instruction.Key(listed.Key)
		}
	}
	return &Draft{Instruction: in, Epoch: latest, keys: keys}, nil
}

// MarshalJSON returns the draft's file.
func (d *Draft) MarshalJSON() ([]byte, error) {
	file := draftFile{ChainID: d.Epoch.Chain, Terms: map[string]string{}, Checked: d.Checked, Expiry: time.UnixMilli(d.Expiry).UTC()}
	for _, field := range receipt.Describe(&d.Instruction) {
		file.Terms[field.Name] = field.Value
	}
	if d.Kind == instruction.Unlock && d.Secret == nil && len(d.Signatures) == 0 {
		file.Terms[unpaidName] = "true"
	}
	for _, signature := range d.Signatures {
		key := genesis.Key(d.keys[keyName{signature.Member, signature.KeyVersion}])
		file.Signatures = append(file.Signatures, draftSignature{signature.Member, signature.KeyVersion, signature.SignedAt, hex.EncodeToString(signature.Bytes[:]), key, signature.Ref, signature.Checked})
	}
	return json.Marshal(file)
}

// Sign adds a signature, unless that signature would make the instruction invalid.
func (d *Draft) Sign(signer instruction.Signer) error {
	_, isOperator := d.Epoch.Operator(signer.Member)
	approves := d.Kind == instruction.Repay && signer.Member != d.Sender()
	switch {
	case d.Kind.IsBySupervisor() && signer.Member == d.Sender() && isOperator:
		return fmt.Errorf("a supervisor sends a %v, so give its key first. The operators cosign", d.Kind)
	case d.Kind.IsBySupervisor() && signer.Member == d.Sender():
	case (d.isOperators() || approves) && !isOperator:
		return fmt.Errorf("member %d is not an operator in epoch %d; if that is out of date, run `tidewater handovers`", signer.Member, d.Epoch.Number)
	case d.Amendment() != nil:
		if err := d.approve(d.Amendment(), signer); err != nil {
			return err
		}
	case d.Kind == instruction.Repay && d.ApproversLacking(d.Epoch.OperatorMembers(), d.Epoch.Threshold) > 0:
		return fmt.Errorf("the repayment names too few operators: the threshold is %d in epoch %d, and its issuer doesn't count", d.Epoch.Threshold, d.Epoch.Number)
	case !d.isOperators() && signer.Member != d.Sender() && !slices.Contains(d.Cosigners(), signer.Member):
		return fmt.Errorf("the key is member %d's, and this %v is for member %d to send", signer.Member, d.Kind, d.Sender())
	}
	d.keys = maps.Collect(maps.All(d.keys))
	d.keys[keyName{signer.Member, signer.KeyVersion}] = signer.Public()
	switch {
	case d.SendLater && signer.Member == d.Sender():
		return d.Instruction.Sign(d.Epoch.Chain, signer.SendingLater())
	case !d.HasSignatureOf(signer) || d.lacksRefOf(signer):
		return d.Instruction.Sign(d.Epoch.Chain, signer.At(d.ownMoment()))
	}
	return nil
}

// ownMoment returns the present, or just after it if a signature has that time. The ledger takes equal times for keys that
// sign as they send, whose cosigners need no ref. A draft is kept, and so must not pass for that.
func (d *Draft) ownMoment() time.Time {
	now := time.Now().UnixMilli()
	for slices.ContainsFunc(d.Signatures, func(s instruction.Signature) bool { return s.SignedAt == now }) {
		now++
	}
	return time.UnixMilli(now)
}

// HasSignatureOf reports whether this very key has signed the draft as it stands. Ed25519 signs the same way each time.
func (d *Draft) HasSignatureOf(signer instruction.Signer) bool {
	return slices.ContainsFunc(d.Signatures, func(listed instruction.Signature) bool {
		again := d.Instruction
		again.Signatures = nil
		return again.Sign(d.Epoch.Chain, signer.At(time.UnixMilli(listed.SignedAt)).Under(listed.Ref, listed.Checked)) == nil && again.Signatures[0] == listed
	})
}

// lacksRefOf reports whether a cosigner now gives another ref than it has signed under, or has checked that further.
func (d *Draft) lacksRefOf(signer instruction.Signer) bool {
	ref, checked := signer.Ref()
	return ref != "" && !slices.ContainsFunc(d.Signatures, func(s instruction.Signature) bool {
		return s.Member == signer.Member && s.Ref == ref && s.Checked >= checked
	})
}

// Lacks says who has yet to sign, and is empty if the draft has all its signatures.
func (d *Draft) Lacks() string {
	for _, member := range append([]uint64{d.Sender()}, d.Cosigners()...) {
		if !d.IsSignedBy(member) {
			return fmt.Sprint("member ", member)
		}
	}
	short := int(d.Epoch.Threshold) - len(d.Signers())
	if d.Kind.IsBySupervisor() {
		short++
	}
	if d.isOperators() && short > 0 {
		return fmt.Sprint(short, " more of the operators")
	}
	return ""
}
