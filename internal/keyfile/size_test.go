package keyfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAFileIsReadWholeOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bucket.key")
	for size, fits := range map[int]bool{5000: true, MaxSize: true, MaxSize + 1: false} {
		must.Do(os.WriteFile(path, make([]byte, size), 0o600))
		if text, err := Read(path); fits && len(text) != size || fits != (err == nil) {
			t.Errorf("of %d bytes it gives %d, and %v", size, len(text), err)
		}
	}
}
