package record

import (
	"bytes"
	"errors"
	"testing"
)

func FuzzScanAcceptsOnlyWhatAppendWrites(f *testing.F) {
	f.Add(Append(Append(nil, 1, []byte("one"), []byte("two")), 2))
	f.Add(make([]byte, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		end, err := Scan(bytes.NewReader(data), 0, func(_ int64, kind byte, payload []byte) error {
			again = Append(again, kind, payload)
			return nil
		})
		if err != nil || !bytes.Equal(again, data[:end]) {
			t.Fatalf("read %x from %x: %v", again, data, err)
		}
	})
}

func TestMisplacedPageIsCorrupt(t *testing.T) {
	page := AppendChecksum([]byte("contents"), 0, 7)
	if contents, err := CheckPage(page, 7); err != nil || string(contents) != "contents" {
		t.Fatal(contents, err)
	}
	if _, err := CheckPage(page, 8); !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}
