//go:build cgo

package config

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A validator's keyring is the file that its configuration names, and any others that have the same name
// with a number after it: validator.key, validator.key.2, validator.key.3. The chain says which one is in
// use. So replacing a key only adds a file, and no crash can leave the files and the chain at odds.

// ReadKeyring returns a validator's keys, oldest first. Gaps in the numbers are no error, since an operator may destroy
// old keys.
func ReadKeyring(path string) ([]ValidatorKey, error) {
	numbers, err := keyNumbers(path)
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		numbers = []int{1} // There is no key. Trying to read the first gives an error that names the file.
	}
	keys := make([]ValidatorKey, len(numbers))
	for index, number := range numbers {
		if keys[index], err = ReadValidatorKey(keyPath(path, number)); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// KeyFiles returns the files of a keyring by their public vote keys.
func KeyFiles(path string) (map[bls.PublicKey]string, error) {
	numbers, err := keyNumbers(path)
	files := map[bls.PublicKey]string{}
	for _, number := range numbers {
		key, err := ReadValidatorKey(keyPath(path, number))
		if err != nil {
			return nil, err
		}
		files[bls.NewSecretKey(key.Vote).Public()] = keyPath(path, number)
	}
	return files, err
}

// AddValidatorKey draws a new key for a validator, and returns once it is safely in the keyring. It has the owner and the passphrase of the
// newest key, so that the validator can read it even if root has made it.
func AddValidatorKey(path string, validator stake.Index) (key ValidatorKey, file string, err error) {
	numbers, err := keyNumbers(path)
	if err != nil {
		return key, "", err
	}
	newest := slices.Max(append(numbers, 1))
	like, err := os.Stat(keyPath(path, newest))
	if err != nil {
		return key, "", err
	}
	_, passphrase, err := keyfile.Process.Open(keyPath(path, newest))
	if err != nil {
		return key, "", err
	}
	key, file = ValidatorKey{Vote: NewSeed(), Network: NewSeed(), Purpose: epoch.Replacing(validator)}, keyPath(path, newest+1)
	return key, file, key.file().write(file, passphrase, like)
}

func keyPath(path string, number int) string {
	if number == 1 {
		return path
	}
	return path + "." + strconv.Itoa(number)
}

func keyNumbers(path string) (numbers []int, err error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	base := filepath.Base(path)
	for _, entry := range entries {
		number, _ := strconv.Atoi(strings.TrimPrefix(entry.Name(), base+"."))
		number = cmp.Or(number, 1)
		if number > 0 && entry.Name() == keyPath(base, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
