package keyfile

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
)

// PassphraseCredential is the name of the passphrase among a systemd unit's credentials.
const PassphraseCredential = "tidewater.passphrase"

// Process has the passphrases that this process was given. Like its terminal, they are the same for all its parts.
var Process Passphrases

// Passphrases finds passphrases: in its files, or else among systemd's credentials, or else by asking at the terminal.
// It reads none until one is needed, and then each only once.
type Passphrases struct {
	// Files are as for ReadSecret. Set them before the first call.
	Files []string

	mutex sync.Mutex
	known []string
	// given says that the known ones come from files, so that nobody is asked for more.
	given bool
	// attempts spares a validator, which reads its keys again and again, a third of a second for each.
	attempts map[attempt]result
}

type attempt struct{ text, passphrase string }

type result struct {
	plain []byte
	err   error
}

// Open returns the plain text of a key file, and the passphrase that opened it, which is empty if it needed none.
func (p *Passphrases) Open(path string) (plain []byte, passphrase string, err error) {
	text, err := Read(path)
	if err != nil || !IsEncrypted(text) {
		return text, "", err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if plain, passphrase, err = p.unlock(path, text); err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	return plain, passphrase, nil
}

func (p *Passphrases) unlock(path string, text []byte) (plain []byte, passphrase string, err error) {
	if err := p.readGiven(); err != nil {
		return nil, "", err
	}
	p.readChanged()
	for _, passphrase := range p.known {
		if plain, err := p.try(text, passphrase); err != ErrWrongPassphrase {
			return plain, passphrase, err
		}
	}
	switch {
	case p.given:
		return nil, "", ErrWrongPassphrase
	case !CanAsk():
		return nil, "", errors.New("the key is encrypted: give --passphrase-file or the systemd credential " + PassphraseCredential + ", or run this at a terminal")
	}
	if passphrase, err = Ask("Passphrase of " + path); err != nil {
		return nil, "", err
	}
	p.known = append(p.known, passphrase)
	plain, err = p.try(text, passphrase)
	return plain, passphrase, err
}

func (p *Passphrases) try(text []byte, passphrase string) ([]byte, error) {
	this := attempt{string(text), passphrase}
	got, tried := p.attempts[this]
	if !tried {
		got.plain, got.err = Decrypt(text, passphrase)
		debug.FreeOSMemory() // Or a node's heap could grow to twice what that took before it is next collected.
		if p.attempts == nil {
			p.attempts = map[attempt]result{}
		}
		p.attempts[this] = got
	}
	return got.plain, got.err
}

func (p *Passphrases) files() []string {
	if path, found := Credential(PassphraseCredential); found && len(p.Files) == 0 {
		return []string{path}
	}
	return p.Files
}

// readChanged adds what the files hold now, since a running node's keys may have been given a new passphrase. A pipe can
// be read only once, and a file that has gone leaves the known ones as they are.
func (p *Passphrases) readChanged() {
	for _, path := range p.files() {
		if info, err := os.Stat(path); path == "-" || err != nil || !info.Mode().IsRegular() {
			continue
		}
		if passphrase, err := ReadSecret(path); err == nil && !slices.Contains(p.known, passphrase) {
			p.known = append(p.known, passphrase)
		}
	}
}

func (p *Passphrases) readGiven() error {
	files := p.files()
	if p.given || len(files) == 0 {
		return nil
	}
	for _, path := range files {
		passphrase, err := ReadSecret(path)
		if err != nil {
			return fmt.Errorf("the passphrase: %w", err)
		}
		p.known = append(p.known, passphrase)
	}
	p.given = true
	return nil
}

// New returns the passphrase for a new key file: the first that was given, or one that is typed twice. It is empty if
// none was given, and there is no terminal.
func (p *Passphrases) New(path string) (string, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch err := p.readGiven(); {
	case err != nil:
		return "", err
	case p.given:
		return p.known[0], nil
	case !CanAsk():
		return "", nil
	}
	passphrase, err := Ask("New passphrase for " + path)
	if err != nil {
		return "", err
	}
	again, err := Ask("The same again")
	if err == nil && again != passphrase {
		err = errors.New("the two passphrases differ")
	}
	return passphrase, err
}
