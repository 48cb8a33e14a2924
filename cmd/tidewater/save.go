package main

import (
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"

	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
)

// saveJSON writes a value to a file as indented JSON. It does nothing if the path is empty.
func saveJSON(path string, value any) error {
	if path == "" {
		return nil
	}
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return save(path, text)
}

// save writes a proof or a draft. It replaces only a file of the same kind, so that a slip costs no key.
func save(path string, text []byte) error {
	if err := checkReplaceable(path, kindOfFile(bytes.NewReader(text))); err != nil {
		return unsavedError{err}
	}
	if err := durable.WriteFile(path, append(text, '\n')); err != nil {
		return unsavedError{err}
	}
	return nil
}

func checkReplaceable(path, kind string) error {
	if old, err := os.Stat(path); err != nil || !old.Mode().IsRegular() || old.Size() == 0 || durable.IsOutput(path, old) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if kindOfFile(file) != kind {
		return fmt.Errorf("%s exists and is no %s, so it is not replaced: choose another name", path, kind)
	}
	return nil
}

// kindOfFile returns what a proof calls itself, such as "receipt", or else "draft", "permit" or nothing.
func kindOfFile(text io.Reader) string {
	var file struct {
		Format   string
		Terms    map[string]string
		Observer string
	}
	if values := json.NewDecoder(text); values.Decode(&file) != nil || values.More() {
		return ""
	} else if file.Terms != nil {
		return "draft"
	} else if file.Observer != "" {
		return "permit"
	}
	return strings.TrimRight(strings.TrimPrefix(file.Format, "tidewater "), " 0123456789")
}
