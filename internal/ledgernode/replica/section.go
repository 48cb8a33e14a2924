package replica

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func writeSection(out io.Writer, contents []byte) error {
	_, err := out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(contents))), contents...))
	return err
}

// readSection decodes the next section of a stream of at most limit bytes.
func readSection[T any](from io.Reader, limit int64, read func(*wire.Reader) T) (value T, err error) {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return value, err
	}
	if int64(length) > limit {
		return value, fmt.Errorf("%w: a section is too long", wire.ErrMalformed)
	}
	contents := make([]byte, length)
	if _, err := io.ReadFull(from, contents); err != nil {
		return value, err
	}
	r := wire.NewReader(contents)
	value = read(r)
	return value, r.Finish()
}
