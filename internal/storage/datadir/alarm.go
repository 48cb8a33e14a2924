package datadir

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// AlarmFile is the name of the file, in the data directory, that holds the reason of an alarm.
const AlarmFile = "alarm"

// proofLabel follows the reason if the alarm is for a fork, and is followed by the proof in hex.
const proofLabel = "\nproof: "

// ReadAlarm returns the reason of an alarm that was raised before, or nothing. fork is its proof, if it has one that can be read.
func ReadAlarm(files disk.FS, data string) (reason string, fork *chain.Fork, err error) {
	contents, err := disk.ReadFile(files, filepath.Join(data, AlarmFile))
	reason, proof, _ := strings.Cut(string(contents), proofLabel)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", nil, nil
	case err == nil && reason == "":
		reason = "the alarm's file gives no reason"
	}
	encoded, _ := hex.DecodeString(proof)
	fork, _ = chain.DecodeFork(encoded) // The alarm stands without its proof.
	return reason, fork, err
}

// WriteAlarm saves the reason of an alarm.
func WriteAlarm(files disk.FS, data, reason string) error {
	if err := disk.WriteFile(files, filepath.Join(data, AlarmFile), []byte(reason)); err != nil {
		return fmt.Errorf("saving the alarm (%.200s): %w", reason, err)
	}
	return nil
}

// WriteFork saves an alarm for a fork.
func WriteFork(files disk.FS, data string, fork *chain.Fork) error {
	return WriteAlarm(files, data, fork.Error()+proofLabel+hex.EncodeToString(fork.Append(nil)))
}

// SetAlarmAside ends any alarm, and keeps its file under another name.
func SetAlarmAside(files disk.FS, data string) error {
	path := filepath.Join(data, AlarmFile)
	if err := files.Rename(path, path+".withdrawn"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.SyncDirectory(data)
}
