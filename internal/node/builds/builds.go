// Package builds keeps what a node must remember of the builds that it has run: its first, an approval that was handed to it,
// and how long a build on trial has agreed with the chain. epoch.Epoch.Clears has the rule that these serve.
package builds

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// FirstFile names the build with which a node came under protocol version 4. The chain can't list those builds: the amendment
// that brings the version in must be one that release 0.2 can read. So each node remembers its own, until the operators list some.
const FirstFile = "first-build"

const approvalFile = "approval"

// Files are those of one home.
type Files struct {
	FS   disk.FS
	Home *config.Home
	// Chain keeps a home that is used for another chain from inheriting the first build.
	Chain epoch.Hash
}

// firstPaths begin in the validator's directory, so that a leaf has the file before it becomes a relay. A ledger node on a machine of
// its own has its own program, and its own file. A copy lies beside the directory, and so outlasts its loss.
func (f Files) firstPaths() [2]string {
	directory := f.Home.Paths.Data
	if f.Home.Ledger.IsRemote() {
		directory = f.Home.Ledger.Data
	}
	return [2]string{filepath.Join(directory, FirstFile), fmt.Sprintf("%s.%s-%x", filepath.Clean(directory), FirstFile, f.Chain[:8])}
}

// First returns the node's first build, or "" if it has had none.
func (f Files) First() (string, error) {
	text, err := f.read(f.firstPaths()[0])
	if text == nil && err == nil {
		text, _ = f.read(f.firstPaths()[1]) // The node may have no right to what is beside its directory.
	}
	return string(text), err
}

// NoteFirst makes a build the node's first, unless it has one, and replaces any copy that is lost.
func (f Files) NoteFirst(name func() (string, error)) error {
	first, err := f.First()
	if err == nil && first == "" {
		first, err = name()
	}
	if err != nil {
		return err
	}
	var faults [2]error
	for i, path := range f.firstPaths() {
		if kept, _ := f.read(path); string(kept) != first {
			faults[i] = f.write(path, []byte(first))
		}
	}
	return faults[0] // Likewise.
}

// ApprovalPath is where KeepApproval writes.
func (f Files) ApprovalPath() string { return filepath.Join(f.Home.Ledger.Data, approvalFile) }

// KeepApproval hands the node an amendment that approves a build, for its next start.
func (f Files) KeepApproval(amendment *epoch.Amendment) error {
	if err := f.FS.MakeDirectory(f.Home.Ledger.Data); err != nil {
		return err
	}
	return f.write(f.ApprovalPath(), amendment.Append(nil))
}

// ForgetApproval undoes KeepApproval, unless the node has been handed another since.
func (f Files) ForgetApproval(amendment *epoch.Amendment) error {
	if kept, err := f.read(f.ApprovalPath()); err != nil || !bytes.Equal(kept, amendment.Append(nil)) {
		return err
	}
	return f.FS.Remove(f.ApprovalPath())
}

// Describe returns what the files say for a build, and the amendment behind its Approval, if it has one. What they can't show counts
// against it, and the error says why.
func (f Files) Describe(name string, latest *epoch.Epoch) (epoch.Build, *epoch.Amendment, error) {
	first, err := f.First()
	build := epoch.Build{Name: name, IsFirst: err == nil && (first == "" || first == name)}
	admitted, fault := f.approvalOf(name, latest)
	if fault != nil {
		return build, nil, errors.Join(err, fmt.Errorf("%s: %w", f.ApprovalPath(), fault))
	} else if admitted != nil {
		build.Approval = admitted.Serial
	}
	return build, admitted, err
}

func (f Files) approvalOf(name string, latest *epoch.Epoch) (*epoch.Amendment, error) {
	encoded, err := f.read(f.ApprovalPath())
	if encoded == nil {
		return nil, err
	}
	amendment, err := epoch.DecodeAmendment(encoded)
	if err != nil || amendment.Serial <= latest.Builds.Serial { // The chain has had the last word since.
		return nil, err
	}
	_, err = latest.ApprovalOf(name, amendment)
	return amendment, err
}

func (f Files) write(path string, data []byte) error {
	return disk.WriteFile(f.FS, path, record.AppendChecksum(data, 0, 0))
}

// read returns nil if there is no such file, or it is damaged. So damage is like a lost disk, and bars no relay from the build that it has had.
func (f Files) read(path string) ([]byte, error) {
	data, err := disk.ReadFile(f.FS, path)
	if err == nil {
		data, err = record.CheckPage(data, 0)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrCorrupt) {
		return nil, nil
	}
	return data, err
}
