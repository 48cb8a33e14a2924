package bucket

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// All of a bucket depends on two small objects: the settings, and the key's copy in key.age. So each mends the other.
// The settings hold the bytes of key.age. And a rotation writes key.age first, so while that is unchanged, settings that
// don't open are damaged, and not under a newer key.

const settingsName, format = "settings", 1

type settings struct {
	Format int `json:"format"`
	Limits
	// Escrow is what key.age should be, if the key has so many Secrets. Older builds wrote neither, and rotate past both.
	Escrow  []byte `json:"escrow,omitempty"`
	Secrets int    `json:"secrets,omitempty"`
}

var (
	errNoSettings = errors.New("the bucket has no settings for this chain: if it is new, run `tidewater bucket init`, and otherwise `tidewater bucket recover`")
	errUnopened   = errors.New("the key is not this bucket's, or has been rotated since, or the bucket's settings are damaged: run `tidewater bucket recover`")
	errEscrow     = fmt.Errorf("%s, by which the key is recovered, is lost or %w, or a rotation was cut short: unless an archive mends it within minutes, run `tidewater bucket rotate`", vault.EscrowName, vault.ErrDamaged)
	errNoEscrow   = fmt.Errorf("an object is missing: %w", errEscrow)
)

func areSettingsLost(err error) bool {
	return errors.Is(err, errNoSettings) || errors.Is(err, errUnopened)
}

// Limits reads the settings. Nothing is written to a bucket until that has shown the key to be its own.
func (b *Bucket) Limits() (Limits, error) {
	read, err := b.readSettings(false)
	return read.Limits, err
}

// readSettings demands of a writer that its newest secret has sealed them. Only then is that secret sure to be recoverable.
func (b *Bucket) readSettings(toWrite bool) (read settings, _ error) {
	const guess = 16 << 10
	object, err := b.vault.Open(settingsName, guess)
	switch {
	case errors.Is(err, vault.ErrMissing):
		return read, errNoSettings
	case errors.Is(err, vault.ErrDamaged):
		return read, errUnopened
	case err != nil:
		return read, fmt.Errorf("%s: %w", settingsName, err)
	case toWrite && !object.HasNewestSeal():
		return read, errors.New("a rotation of the key was cut short: run `tidewater bucket rotate` again")
	}
	if err := json.Unmarshal(object.Label, &read); err != nil || read.Format != format || read.Heights == 0 || read.Bytes <= 0 {
		return settings{}, fmt.Errorf("the bucket is of format %d, and this build reads format %d", read.Format, format)
	}
	if read.Secrets != b.secrets {
		read.Escrow = nil
	}
	return read, nil
}

func (b *Bucket) writeSettings(limits Limits, escrow []byte) error {
	label, _ := json.Marshal(settings{format, limits, escrow, b.secrets}) // Can't fail: they are numbers and bytes.
	return b.vault.Put(b.vault.Draft(settingsName).Finish(label))
}

// checkEscrow returns errEscrow unless the bucket has the key's copy that goes with some settings.
func (b *Bucket) checkEscrow(of settings) error {
	stored, err := b.vault.Escrow()
	if errors.Is(err, vault.ErrMissing) {
		return errNoEscrow
	} else if errors.Is(err, vault.ErrDamaged) || err == nil && of.Escrow != nil && !bytes.Equal(stored, of.Escrow) {
		return errEscrow
	}
	return err
}

// MendSettings writes lost settings again. The bucket must have been opened with the key that Recover gave. That copy may
// be stale, so it must open the newest volume and checkpoint.
func (b *Bucket) MendSettings(limits Limits) error {
	if _, err := b.Limits(); !areSettingsLost(err) {
		return err
	}
	for _, folder := range []string{folderOf(0), manifestFolder} {
		names, err := b.vault.Names(folder)
		if err == nil && len(names) > 0 {
			_, err = b.vault.Fetch(folder + "/" + names[len(names)-1])
		}
		if err != nil {
			return fmt.Errorf("the bucket's settings don't open, and the recovered key may not be its newest: %w", err)
		}
	}
	escrow, err := b.vault.Escrow()
	if err != nil {
		return err
	}
	return b.writeSettings(limits, escrow)
}

// keepSettings reads the settings, and mends them from the notes.
func (k *Keeper) keepSettings() (Limits, error) {
	read, err := k.readSettings(true)
	if noted := k.notes.Settings; areSettingsLost(err) && noted.Escrow != nil && noted.Secrets == k.secrets && k.checkEscrow(noted) == nil {
		k.config.Log.Warn("replacing the bucket's settings, which are lost or damaged")
		read, err = noted, k.writeSettings(noted.Limits, noted.Escrow)
	}
	if err == nil {
		k.notes.Settings = read
	}
	return read.Limits, err
}

// rotationTime is how long another copy of the key is left alone, since a rotation may be about to seal the settings.
const rotationTime = time.Minute

func (k *Keeper) keepEscrow() (worked bool, _ error) {
	err := k.checkEscrow(k.notes.Settings)
	if errors.Is(err, errEscrow) {
		if _, err := k.keepSettings(); err != nil { // The key may have been rotated since they were read.
			return false, err
		}
		k.escrowLostAt = cmp.Or(k.escrowLostAt, k.config.Now())
		if k.notes.Settings.Escrow != nil && (errors.Is(err, errNoEscrow) || k.config.Now().Sub(k.escrowLostAt) >= rotationTime) {
			k.config.Log.Warn("replacing the key's copy in the bucket, which is lost, stale or damaged")
			err = k.vault.PutEscrow(k.notes.Settings.Escrow)
		}
	}
	if err == nil {
		k.escrowLostAt = time.Time{}
	}
	return false, err
}
