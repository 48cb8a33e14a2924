package rowlog

// NextQueue makes the pieces of a list that grows at its end and is used up from its start. Joined, they are its items' bytes.
// earlier has the previous checkpoint's pieces of it, perhaps after some that Cut has made. Since then, passed items have left the
// list, which now has count. Only the items of the first and the last of those pieces are encoded again, with the new ones.
//
// encode takes the indexes of some items, of which most must fit into a piece. A piece's keys number its items, from 1.
func NextQueue(earlier []Piece, passed, count, most int, encode func(first, end int) []byte, keep Keep) (pieces []Piece) {
	for len(earlier) > 0 && earlier[0].keys == (Span{}) {
		earlier = earlier[1:]
	}
	start := uint64(1)
	if len(earlier) > 0 {
		start = earlier[0].keys.First + uint64(passed)
	}
	next := start
	encodeUpTo := func(end uint64) {
		for next < end {
			keys := Span{next, min(next+uint64(most), end) - 1}
			pieces, next = append(pieces, newPiece(encode(int(next-start), int(keys.Last+1-start)), keys, keep)), keys.Last+1
		}
	}
	for i, p := range earlier {
		if isShortTail := i == len(earlier)-1 && p.keys.Last+1-p.keys.First < uint64(most); p.keys.First >= start && !isShortTail {
			encodeUpTo(p.keys.First)
			pieces, next = append(pieces, p), p.keys.Last+1
		}
	}
	encodeUpTo(start + uint64(count))
	return pieces
}
