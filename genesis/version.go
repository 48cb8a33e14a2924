package genesis

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
)

// The protocol versions of this format. A new network starts in the newest.
const (
	OldestVersion = 2
	Version3      = 3
	Version4      = 4
	Version5      = 5
	NewestVersion = Version5
)

// A Version is the protocol version in which a chain starts. Zero stands for NewestVersion. A file on disk that names
// none is in OldestVersion, since the release that wrote it knew no other.
type Version uint32

// Number returns the version's number.
func (v Version) Number() uint32 { return uint32(cmp.Or(v, NewestVersion)) }

// IsZero reports whether the version is left out of JSON, and out of the chain's id.
func (v Version) IsZero() bool { return v == OldestVersion }

// MarshalJSON implements json.Marshaler.
func (v Version) MarshalJSON() ([]byte, error) { return json.Marshal(v.Number()) }

// UnmarshalJSON implements json.Unmarshaler.
func (v *Version) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*uint32)(v)); err != nil || *v <= OldestVersion {
		return fmt.Errorf("protocol_version: %s is not a version after %d", data, OldestVersion)
	}
	return nil
}

func (v Version) append(out []byte) []byte {
	if v.IsZero() {
		return out
	}
	return binary.BigEndian.AppendUint32(append(out, "tidewater/version"...), v.Number())
}
