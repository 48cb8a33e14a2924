package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A message travels as one or more frames. A frame's header is its channel, in
// one byte, and how much of the message remains, in three. The body is that
// much or maxFrameBody, whichever is less. Frames of different channels
// interleave, which is how a vote overtakes a checkpoint.
const (
	frameHeaderSize = 4
	maxFrameBody    = 32 << 10
	// goodbye, in place of a channel, is the last frame on a connection that is
	// closed on purpose.
	goodbye Channel = 0xff
	// nod, in place of a channel, is an empty frame that only shows the connection to work: see silence.go.
	nod Channel = 0xfe
	// question is an empty frame that asks for a nod.
	question Channel = 0xfd
	// maxTrustedLength is the most memory that is allocated for a message before its bytes arrive, whatever length its
	// header claims.
	maxTrustedLength = 1 << 20
)

var (
	errGoodbye  = errors.New("peer said goodbye")
	errBadFrame = errors.New("malformed frame")
)

// appendFrame appends the next frame of a message and returns what is left of it.
func appendFrame(out []byte, channel Channel, remaining []byte) (frames, rest []byte) {
	out = binary.BigEndian.AppendUint32(out, uint32(channel)<<24|uint32(len(remaining)))
	size := min(len(remaining), maxFrameBody)
	return append(out, remaining[:size]...), remaining[size:]
}

// frame describes a frame that has been read.
type frame struct {
	channel Channel
	size    int
	// last says that the frame completed a message, which is then in payload.
	last    bool
	payload []byte
}

// frameReader puts messages back together. It has no buffer of its own,
// because TLS underneath already holds a whole record.
type frameReader struct {
	source    io.Reader
	header    [frameHeaderSize]byte
	begun     [channelCount][]byte
	remaining [channelCount]int
}

func (r *frameReader) next() (frame, error) {
	channel, remaining, err := r.readHeader()
	if err != nil {
		return frame{}, err
	}
	if channel >= channelCount {
		return frame{channel: channel, size: frameHeaderSize}, nil
	}
	size := min(remaining, maxFrameBody)
	payload := r.begun[channel]
	start := len(payload)
	if cap(payload)-start < size {
		payload = slices.Grow(payload, min(remaining, max(start, maxTrustedLength)))
	}
	payload = payload[:start+size]
	if _, err := io.ReadFull(r.source, payload[start:]); err != nil {
		return frame{}, err
	}
	r.remaining[channel] = remaining - size
	f := frame{channel: channel, size: frameHeaderSize + size, last: size == remaining}
	if f.last {
		f.payload, payload = payload, nil
	}
	r.begun[channel] = payload
	return f, nil
}

func (r *frameReader) readHeader() (channel Channel, remaining int, err error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, 0, err
	}
	channel, remaining = Channel(r.header[0]), int(binary.BigEndian.Uint32(r.header[:])&0xffffff)
	switch {
	case channel == goodbye:
		err = errGoodbye
	case (channel == nod || channel == question) && remaining == 0:
	case channel >= channelCount:
		err = fmt.Errorf("%w: no channel %d", errBadFrame, channel)
	case remaining > channel.MaxPayload():
		err = fmt.Errorf("%w: %d bytes on channel %v", errBadFrame, remaining, channel)
	case r.remaining[channel] != 0 && r.remaining[channel] != remaining:
		err = fmt.Errorf("%w: a message changed its length", errBadFrame)
	}
	return channel, remaining, err
}

// unfinished is the memory held by messages that have only partly arrived.
func (r *frameReader) unfinished() (bytes int) {
	for _, payload := range r.begun {
		bytes += cap(payload)
	}
	return bytes
}
