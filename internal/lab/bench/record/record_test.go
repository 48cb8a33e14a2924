package record

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func write(t *testing.T, out string, run Run, rows int) {
	t.Helper()
	writer, err := Create(out, run, nil)
	if err != nil {
		t.Fatal(err)
	}
	for row := range rows {
		writer.Answers.Add(Answer{Row: row, Outcome: Settled, Place: Place{Height: 7, Order: uint32(row)}})
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestARecordCutShortIsStillRead(t *testing.T) {
	out := t.TempDir()
	write(t, out, Run{}, 100)
	path := filepath.Join(out, Folder, "host0-0", answersFile)
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	const trailer = 9
	if err := os.WriteFile(path, whole[:len(whole)-trailer], 0o644); err != nil {
		t.Fatal(err)
	}
	if read, err := Read(out); err != nil || len(read.Answers) != 100 || read.Answers[99].Order != 99 {
		t.Errorf("read %+v, %v", read, err)
	}
}

func TestOnlyRecordsOfTheSameRunAreKept(t *testing.T) {
	out, elsewhere := t.TempDir(), t.TempDir()
	write(t, out, Run{Start: 1}, 1)
	write(t, out, Run{Start: 2}, 2)
	write(t, out, Run{Start: 2}, 3)
	if read, err := Read(out); err != nil || len(read.Answers) != 5 {
		t.Errorf("read %+v, %v", read, err)
	}
	write(t, elsewhere, Run{Start: 3}, 1)
	if _, err := Read(out, elsewhere); err == nil {
		t.Error("merged two runs")
	}
}

func FuzzDecodeStream(f *testing.F) {
	f.Add([]byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0xfd, 0xff, '{', '}'})
	f.Fuzz(func(t *testing.T, compressed []byte) { decodeStream[Answer](bytes.NewReader(compressed)) })
}
