package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// AlarmFile is the name of the file, in the data directory, that holds the reason of an alarm.
const AlarmFile = "alarm"

// ReadAlarm returns the reason of an alarm that was raised before, or nothing.
func ReadAlarm(files disk.FS, data string) (string, error) {
	reason, err := disk.ReadFile(files, filepath.Join(data, AlarmFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", nil
	case err == nil && len(reason) == 0:
		return "the alarm's file gives no reason", nil
	}
	return string(reason), err
}

// WriteAlarm saves the reason of an alarm.
func WriteAlarm(files disk.FS, data, reason string) error {
	if err := disk.WriteFile(files, filepath.Join(data, AlarmFile), []byte(reason)); err != nil {
		return fmt.Errorf("saving the alarm (%s): %w", reason, err)
	}
	return nil
}
