package keyfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/term"
)

// credentialsVariable names the directory in which systemd puts a unit's credentials.
const credentialsVariable = "CREDENTIALS_DIRECTORY"

// Credential returns the file of one of the unit's credentials, if systemd has given the process that one.
func Credential(name string) (path string, found bool) {
	directory := os.Getenv(credentialsVariable)
	path = filepath.Join(directory, name)
	_, err := os.Stat(path)
	return path, directory != "" && !errors.Is(err, os.ErrNotExist)
}

// ReadSecret returns a passphrase or a PIN, which is the first line of a file. The path "-" is the standard input.
func ReadSecret(path string) (_ string, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return "", err
		}
		defer file.Close()
	}
	text, err := readText(file)
	line, _, _ := strings.Cut(string(text), "\n")
	if line = strings.TrimSuffix(line, "\r"); err == nil && line == "" {
		err = fmt.Errorf("%s: the first line is empty", file.Name())
	}
	return line, err
}

// CanAsk reports whether there is a terminal to Ask at.
func CanAsk() bool {
	return term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd()))
}

// Ask has a secret typed at the terminal, unseen.
func Ask(prompt string) (string, error) {
	return ask(func(t *term.Terminal) (string, error) { return t.ReadPassword(prompt + ": ") })
}

// AskOpenly is Ask for what is no secret.
func AskOpenly(prompt string) (string, error) {
	return ask(func(t *term.Terminal) (string, error) { t.SetPrompt(prompt + ": "); return t.ReadLine() })
}

// ask takes the terminal over, so that Ctrl-C ends the question although the program catches that signal.
func ask(read func(*term.Terminal) (string, error)) (string, error) {
	before, err := term.MakeRaw(int(os.Stdin.Fd()))
	if err != nil {
		return "", err
	}
	defer term.Restore(int(os.Stdin.Fd()), before)
	secret, err := read(term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, ""))
	if err == io.EOF || err == nil && secret == "" {
		return "", errors.New("nothing was typed")
	}
	return secret, err
}
