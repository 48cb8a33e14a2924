package catchup

// These are for the lab's attackers, who must follow every change of the messages' format.

// IsAnswer reports whether a message answers a request.
func IsAnswer(payload []byte) bool { return len(payload) > 0 && kind(payload[0]) == answered }

// SubstanceOf returns where the blocks or pieces start in an answer. If it has none, that is where its sender says
// what it holds.
func SubstanceOf(answer []byte) (offset int) {
	if m, err := decodeMessage(answer); err == nil && len(m.body) > 0 {
		return len(answer) - len(m.body)
	}
	return len(message{kind: busy}.encode())
}

// RequestForBatches asks for a final block's first batches.
func RequestForBatches(id, height uint64, count uint32) []byte {
	return message{kind: askBatches, id: id, height: height, count: count}.encode()
}
