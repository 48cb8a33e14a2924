// Package keyfile reads the files that hold secret keys, whether they are plain or encrypted.
//
// An encrypted file is the plain one in the age format (age-encryption.org/v1), under a passphrase and in ASCII armour.
// So the age tool opens it too, and no key depends on this program to be recovered.
package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxSize bounds a file that holds a key or a passphrase. A bucket's key grows with each rotation.
	MaxSize = 1 << 20
	// workFactor makes each guess at a passphrase take 128 MiB. The age tool's own is twice that, which the smallest
	// validators can't spare.
	workFactor = 17
	// maxWorkFactor keeps a damaged file from asking for more than 1 GiB.
	maxWorkFactor = 20
)

// ErrWrongPassphrase means that a file is encrypted under another passphrase.
var ErrWrongPassphrase = errors.New("wrong passphrase")

// Read returns what a key file holds, plain or not. It fails if other users have access to the file.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if err := CheckPrivate(path, info); err != nil {
		return nil, err
	}
	return readText(file)
}

func readText(file *os.File) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), MaxSize+1))
	if len(text) > MaxSize {
		return nil, fmt.Errorf("%s is too large for a key or a passphrase", file.Name())
	}
	return text, err
}

// CheckPrivate fails if a file's mode gives other users access. Windows and systemd guard files with access lists, so
// there the mode says nothing. On a read-only mount its group may read it: that is how a container is given a secret,
// and nobody in the container can change the mode.
func CheckPrivate(path string, info fs.FileInfo) error {
	mode := info.Mode().Perm()
	if mode&0o037 == 0 && (mode&0o040 == 0 || isOnReadOnlyMount(path)) {
		return nil
	}
	if runtime.GOOS == "windows" || filepath.Dir(path) == os.Getenv(credentialsVariable) {
		return nil
	}
	return fmt.Errorf("%s: other users have access to this secret key (mode %04o); run `chmod 600 %s`", path, mode, path)
}

// IsEncrypted reports whether the text of a key file needs a passphrase.
func IsEncrypted(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte(armor.Header))
}

// Encrypt returns the text of an encrypted key file.
func Encrypt(plain []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(workFactor)
	var text bytes.Buffer
	armoured := armor.NewWriter(&text)
	encrypted, err := age.Encrypt(armoured, recipient)
	if err != nil {
		return nil, err
	}
	_, err = encrypted.Write(plain)
	err = errors.Join(err, encrypted.Close(), armoured.Close())
	return text.Bytes(), err
}

// Decrypt undoes Encrypt.
func Decrypt(text []byte, passphrase string) ([]byte, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	plain, err := age.Decrypt(armor.NewReader(bytes.NewReader(text)), identity)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, ErrWrongPassphrase
	}
	if err == nil {
		text, err = io.ReadAll(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("the encrypted key is damaged: %w", err)
	}
	return text, nil
}
